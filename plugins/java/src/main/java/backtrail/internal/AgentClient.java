package backtrail.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Requests to the agent. They go over a bare socket, because OpenTelemetry's Java agent traces each of the JDK's HTTP
 * clients.
 *
 * @param endpoint the SDK's OTLP endpoint. Both of the agent's ports answer plain HTTP.
 */
record AgentClient(String endpoint) {
    static final int TIMEOUT_MS = 2000;

    /** Takes the method and the path, and returns the body of a 200. */
    String request(String target, byte[] body) throws IOException {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            URI address = URI.create(endpoint.contains("://") ? endpoint : "http://" + endpoint);
            socket.connect(
                    new InetSocketAddress(address.getHost(), address.getPort() < 0 ? 80 : address.getPort()),
                    TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            String head = target + " HTTP/1.0\r\nHost: " + address.getAuthority()
                    + "\r\nContent-Type: application/x-protobuf\r\nContent-Length: " + body.length;
            socket.getOutputStream().write((head + "\r\n\r\n").getBytes(UTF_8));
            socket.getOutputStream().write(body);
            String[] response = new String(socket.getInputStream().readNBytes(1 << 20), UTF_8).split("\r\n\r\n", 2);
            if (response.length < 2 || !response[0].startsWith(" 200", "HTTP/1.0".length())) {
                throw new IOException(target + " was refused");
            }
            return response[1];
        } catch (IllegalArgumentException malformed) {
            throw new IOException(malformed);
        }
    }

    /**
     * A text field of the agent's introduction, or nothing. A path with an escape in it must be given as
     * BACKTRAIL_DATA_DIR.
     */
    static String field(String introduction, String name) {
        Matcher found = Pattern.compile("\"" + name + "\"\\s*:\\s*\"([^\"\\\\\\x00]*)\"")
                .matcher(introduction);
        return found.find() ? found.group(1) : "";
    }
}
