# The page searched for something other than what was typed, pasted or clicked

**Found by** a tester who used the page in a browser on the demo.

| how it showed | cause | fix |
| --- | --- | --- |
| *Since* equal to *Until* searched 24 hours. | *Until* was the first such time strictly after *Since*. | A message that the range is empty. |
| 30 February was taken. | `Date.parse` rolls it into March. | The day must survive a round trip. |
| With the browser's clock ahead, `15m` found nothing. | Ages counted from `Date.now()`. | `/api/v1/cluster` gives the store's time, and ages count from that. |
| A click on an attribute found nothing. | Bytes were searched as their base64, and a filter's key ends at its first `=`. Writing the fix showed that doubles above 2^63 were read as integers. | Bytes are searched as UTF-8, and large doubles with an exponent. What the filter cannot spell has no link, and says so. |
| `service=` twice crashed the page. | The second value was a hidden input of the same name, so the form gave a list in place of the field. | Extra filters are no longer inputs. The API's message is shown, and one of the two can be removed. |
| `???` led to a 404, and a log line to its first hex ID. | The box took the first match, or the empty rest. | A labelled ID comes first. No ID, or several unlabelled ones, gets a message. |

**Tests.** The last five in `crates/api/web/test/search.test.js`, which failed on the old page, and more cases in `typed.test.js`.
The test of an old trace's links moved only the browser's clock, which no longer counts, so it now moves the store's time in the answers too.

**Cost.** Each view waits for one small request before it starts.
