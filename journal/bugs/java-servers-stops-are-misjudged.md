# Some Java servers' stops are misjudged

**Found by** the tester of the clients. Each case was wrong four times in four, in two runs. **Fixed** by [reporting facts](../java-reports-endings.md).

| Case | Cause, by reading |
| --- | --- |
| Jetty and Tomcat store a whole 200 as an error if its handler works on while they stop. | `isCutByStop`, which an earlier fix added, never asks whether the body was whole. That fix stays, since without it the requests that are really cut off fire nothing. |
| Requests that Reactor Netty cuts off fire no error. | `isLeft` takes an inactive channel for a client that left. |
| Nor do Grizzly's, or Undertow's before the response. | `isCutByStop` does not cover them. |
