# Go's stand-in span starved the application's exporter

**Found by** a tester of the clients. Under otelhttp and a sampler with a rate limit, the exporter got 6 requests, against 109 with the stock SDK. A processor saw 2,008 starts with no end.

**Cause.** The server's boundary started its stand-in like any span, and otelhttp's span then replaced it.

**Fix.** The stand-in is [withheld from the application](../go-stand-in-and-marks.md#what-the-application-sees) until it is sure to stay. The exporter now gets 109 of 109.

**Tests.** `TestTheApplicationSeesOfOtelhttpsRequestWhatItDoesWithTheStockSDK` compares five set-ups with the stock SDK.
