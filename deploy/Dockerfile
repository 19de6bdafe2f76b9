# From the repository's root: docker build -f deploy/Dockerfile -t backtrail:0.9.0 .
FROM rust:1.95-slim-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo install --locked --path crates/backtrail --root /built

FROM debian:bookworm-slim
COPY --from=build /built/bin/backtrail /usr/local/bin/backtrail
# The authorities are for forwarding over HTTPS, and curl is for the agent's preStop hook.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates curl && rm -rf /var/lib/apt/lists/*
USER 7400:7400
ENV BACKTRAIL_LOG_FORMAT=json
ENTRYPOINT ["backtrail"]
