"""The response headers that the plug-in reads. plugins/trail-format.md specifies them."""

REPLY_HEADER = "backtrail-trail"
#: A response with one of these came through a proxy.
PROXY_HEADERS = ("via", "x-envoy-upstream-service-time")
#: The stock instrumentations of HTTP clients put the headers that this variable lists on their spans.
CAPTURE_SETTING = "OTEL_INSTRUMENTATION_HTTP_CAPTURE_HEADERS_CLIENT_RESPONSE"
#: Stands for the host in the reply to a stray trail, and in a process that has not met its agent.
UNKNOWN_CRUMB = "A" * 12
