# Which of a host's pools is the live one

**Problem.** A pool's epoch is random, so epochs have no order, and the store took the last registration to arrive as the
newest. A lost epoch never comes back, which is how a second machine with the same name is turned away. In simulator
seeds 11805 and 150772 a host lost its pool twice, the older pool's registration arrived last, and the live pool was
rejected until someone removed it. A coordinator could make the same mistake alone, by reading two `Hello`s out of order.

The options were weighed by argument; only the last was built.

| option | why not |
| --- | --- |
| Put the pool's creation time in its epoch | A clock that is set back locks the host out instead, and released pools have random epochs. |
| Let a lost epoch come back when it is heard again | Two machines with one name would take turns for ever, and each turn would refuse the other's pending triggers. |
| Compare and set in the replicated state | It needs a new field in the log, a second rule for old entries, and every store node upgraded at once. |
| Ignore a change unless the coordinator has the newest roster | Any host's new service makes a new roster, so in a large fleet a host could wait without bound. |
| **Prove that the new pool outlived the old one, and screen at the leader** | Chosen. No format changes. |

A host has one pool at a time. So a pool that answers a ping sent *after* the roster showed another is the newer one.

- The coordinator registers a new epoch only after such an answer. It counts pings and does not time them, because a
  ping's time is stamped a tick late. It holds the host's reports meanwhile, since the store would drop them.
- It rejects only the epochs that the store calls lost. Its own guess can be undone by the next `Hello`.
- The store's leader drops a change of epoch made on a roster that may not show the present one. The version that is
  required is fixed at the first try, so the second succeeds however busy the fleet is.
- The leader screens before it proposes, so old logs replay as they did. It commits an empty entry first, because a
  registration whose request was given up can still be in the log, and both proposals are tied to one term.

**Cost.** A new pool reaches the roster one round trip and up to two syncs later, and its sync takes two commits.
