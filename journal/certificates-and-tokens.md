# Certificates name roles, and tokens are split three ways

Two thousand hosts hold an agent's key, so that key is the one that will leak. The aim was that nothing on such a host can read a
stored trace.

## What a certificate names

The usual check is the dialled host name. It was rejected because it says nothing of role, so any agent could answer as a store,
and because pods and cloud machines change address. A separate authority for each role would work, with three roots to hand
round. Instead a certificate holds `<role>.backtrail`, which the dialer gives rustls as the server name, and a URI with role and
name, which the listener reads. Both are ordinary path validation, and Prometheus needs only `server_name`. The cost is that
`init` must refuse host names under `.backtrail`, or `--agents store.backtrail` would mint a store.

Up to 0.5.0 certificates did not expire. With no renewal built in, an expiry date would have been a certain outage of the tool used during outages.
The price was that a stolen key meant a new authority. [keys.md](keys.md) has what replaced that.

## Tokens

The first design had one token for the cluster. Agents need one to guard `/metrics`, which would have put the key to every trace on
every host, so a metrics token was split off. Agents then gained `POST /api/v1/leave`, and the metrics token would have let
Prometheus, or any host, shut agents down. Hence the third, `node.token`, which differs between folders.

The page uses basic authentication, so that the browser prompts and Grafana and curl need nothing special. A browser then attaches
the password to requests that other pages cause, so the origin check applies with or without a token. It lets top-level navigation
through, since links from a pager must work. The `Host` check against DNS rebinding applies only without a token: a rebound name
has no password.

## Idle links

Dialled sockets first had no keep-alive. The simulator found that when a coordinator's machine vanishes and returns, an idle agent
never learns that its link is dead, and so cannot be asked to pin. Heartbeats from the agent would wake it for each coordinator.
Kernel probes after 3 s of silence wake no process, so both ends use those.

## A token that only reads

Any reader could remove a silent host, and so make traces `complete`. The read token opens `GET`, `HEAD` and two listed POSTs. A list of the requests that change
something was rejected, since the next such route would be open until someone remembered the list.

`up --tls` had to make tokens to try, yet scripts of 0.5.0 call it with none. So its store nodes also trust their own user on loopback, as they did, and judge a request by its token if it shows one.
A browser shows none until it is asked, which `/sign-in` does. The read token gets a 403 for a trigger, and not a second prompt, since the page must be able to say why.
