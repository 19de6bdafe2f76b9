package backtrail.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Requests to the agent. They go over a bare socket, because OpenTelemetry's Java agent traces each of the JDK's HTTP
 * clients.
 *
 * @param endpoint the SDK's OTLP endpoint. Both of the agent's ports answer plain HTTP.
 * @param headers the lines that each request has beside its own
 */
record AgentClient(String endpoint, String headers) {
    static final String EXPORT = "POST /v1/traces";

    /** By this the agent notices a process that falls silent. */
    private static final String PROCESS = HexFormat.of().toHexDigits(new SecureRandom().nextLong());

    private static final int TIMEOUT_MS = 2000;
    private static final Pattern FIELD = Pattern.compile("\"(\\w+)\"\\s*:\\s*\"([^\"\\\\\\x00]*)\"");

    /** The agent asks for a token that the request lacks. */
    static final class Unauthorized extends IOException {
        private static final long serialVersionUID = 1;
    }

    /** The endpoint has answered as neither an agent does, nor a proxy whose agent is down. */
    static class Stranger extends IOException {
        private static final long serialVersionUID = 1;
    }

    /** The endpoint will never take the request as it is, as when that is too large for a proxy. */
    static final class Refused extends Stranger {
        private static final long serialVersionUID = 1;
    }

    /** Takes the method and the path, and returns the body of a 200. */
    String request(String target, byte[] body) throws IOException {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(address(), TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            socket.getOutputStream().write(head(target, body.length));
            socket.getOutputStream().write(body);
            String[] response = new String(socket.getInputStream().readNBytes(1 << 20), UTF_8).split("\r\n\r\n", 2);
            if (response[0].startsWith(" 401", "HTTP/1.0".length())) {
                throw new Unauthorized();
            }
            if (response[0].startsWith(" 413", "HTTP/1.0".length())
                    || response[0].startsWith(" 400", "HTTP/1.0".length())) {
                throw new Refused();
            }
            boolean isOk = response[0].startsWith(" 200", "HTTP/1.0".length());
            if (!isOk && !response[0].isEmpty() && !response[0].startsWith(" 5", "HTTP/1.0".length())) {
                throw new Stranger();
            }
            if (response.length < 2 || !isOk) {
                throw new IOException(target + " was refused");
            }
            return response[1];
        }
    }

    /** Call it only once {@link #address} has shown the endpoint to be sound. */
    byte[] head(String target, int length) {
        return (target + " HTTP/1.0\r\nHost: " + url().getAuthority()
                        + "\r\nContent-Type: application/x-protobuf\r\nContent-Length: " + length
                        + "\r\nbacktrail-process: " + PROCESS + "\r\n" + headers
                        + "\r\n")
                .getBytes(UTF_8);
    }

    private URI url() {
        return URI.create(endpoint.contains("://") ? endpoint : "http://" + endpoint);
    }

    InetSocketAddress address() throws IOException {
        try {
            return new InetSocketAddress(url().getHost(), url().getPort() < 0 ? 80 : url().getPort());
        } catch (IllegalArgumentException malformed) {
            throw new IOException(malformed);
        }
    }

    /** The text fields of the agent's introduction. A path with an escape in it must be given as BACKTRAIL_DATA_DIR. */
    Map<String, String> introduction() throws IOException {
        Map<String, String> fields = new HashMap<>();
        for (Matcher found = FIELD.matcher(request("GET /api/v1/crumb", new byte[0])); found.find(); ) {
            fields.put(found.group(1), found.group(2));
        }
        return fields;
    }
}
