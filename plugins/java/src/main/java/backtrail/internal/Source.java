package backtrail.internal;

import io.opentelemetry.sdk.common.InstrumentationScopeInfo;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.resources.internal.Entity;
import io.opentelemetry.sdk.resources.internal.EntityUtil;
import java.util.List;

/** A resource and a scope. Two sources are equal only if they are one object. */
final class Source {
    // The fields of a ResourceSpans and of a ScopeSpans, without their children.
    private final byte[] resource;
    private final byte[] scope;

    Source(Resource from, InstrumentationScopeInfo info) {
        Proto out = new Proto();
        int start = out.open(1);
        Otlp.attributes(out, 1, from.getAttributes(), 0);
        out.raw(entitiesOf(from));
        resource = out.close(start).text(3, from.getSchemaUrl()).copyFrom(0);
        start = out.open(1);
        Otlp.attributes(out.text(1, info.getName()).text(2, info.getVersion()), 3, info.getAttributes(), 0);
        scope = out.close(start).text(3, info.getSchemaUrl()).copyFrom(resource.length);
    }

    /** As the stock exporter writes them. They are not yet part of the SDK's API, and an older SDK has none. */
    private static byte[] entitiesOf(Resource from) {
        try {
            Proto out = new Proto();
            for (Entity entity : EntityUtil.getEntities(from)) {
                int start = out.open(3);
                out.text(1, entity.getSchemaUrl()).text(2, entity.getType());
                entity.getId().forEach((key, value) -> out.text(3, key.getKey()));
                entity.getDescription().forEach((key, value) -> out.text(4, key.getKey()));
                out.close(start);
            }
            return out.copyFrom(0);
        } catch (LinkageError otherVersion) {
            return new byte[0];
        }
    }

    /** A ResourceSpans with the scope alone. In a spool, that has the resource of the first source. */
    byte[] withoutResource() {
        return new Proto().bytes(2, scope).copyFrom(0);
    }

    /** A ResourceSpans with these encoded spans. */
    byte[] resourceSpans(List<byte[]> spans) {
        Proto out = new Proto().raw(resource);
        int start = out.open(2);
        out.raw(scope);
        spans.forEach(span -> out.bytes(2, span));
        return out.close(start).copyFrom(0);
    }
}
