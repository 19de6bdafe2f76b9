# Some alerts were neither kept nor skipped

**Found by** a tester of the answers.

**How it showed.** An alert on 2,000 instances got 413, which Alertmanager does not retry. A second alert for one service was in neither list of the answer.

**Cause.** The endpoint had axum's default limit of 2 MB, and searches were keyed without the alert's name.

**Fix.** The limit is 64 MiB, and is documented. An alert that shares another's search is listed as skipped, with that reason. So are those that Alertmanager says it has left out.

**Test.** `a_message_about_a_whole_fleet_is_taken_and_each_of_its_alerts_is_listed`.
