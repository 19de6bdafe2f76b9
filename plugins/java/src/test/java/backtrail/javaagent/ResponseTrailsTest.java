package backtrail.javaagent;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.opentelemetry.context.Context;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ResponseTrailsTest {
    @Test
    void aNettyResponseLosesACopiedTrail() {
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        response.headers().add("Backtrail-Trail", "1CALLEECALLEE").add("etag", "1");
        new ResponseTrails()
                .customize(
                        Context.root(),
                        response,
                        (own, name, value) -> own.headers().add(name, value));
        assertEquals(Set.of("etag"), response.headers().names());
    }
}
