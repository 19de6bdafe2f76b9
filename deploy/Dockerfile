# From the repository's root: docker build -f deploy/Dockerfile -t backtrail:0.3.0 .
FROM rust:1.95-slim-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo install --locked --path crates/backtrail --root /built

FROM debian:bookworm-slim
COPY --from=build /built/bin/backtrail /usr/local/bin/backtrail
# For forwarding over HTTPS. The slim image trusts no authority.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 7400:7400
ENV BACKTRAIL_LOG_FORMAT=json
ENTRYPOINT ["backtrail"]
