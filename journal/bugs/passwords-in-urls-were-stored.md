# Passwords in URLs were stored

**Found by** a tester, with JDBC's own "No suitable driver found for" message: 7 of 12 forms kept their password.

**Causes.** A status or a name had a stricter quick test than attributes, which wanted a `/` and one of `?;@`. A password ended at a raw `/`, `?` or `#`, and a property at a `;` inside braces. Oracle's `user/password@` and a process's arguments were not searched at all.

**Fix.** There is one quick test, and it asks only for a byte that every secret needs. The search fails closed: a password runs from `://name:` to its URL's last `@`, unless that is an HTTP URL's port. Where an end is in doubt, both readings are hidden and learnt.

**What failed.** The last `@` of the whole word hid the first host of `amqp://a:x@one//;amqp://b:y@two`, which a test wants kept. A URL now ends where the next begins.

**Cost.** `postgres://db:5432/orders?user=a@b` loses its port and path, since `5432/orders?user=a` can be a password.

**Tests.** `a_urls_password_is_hidden_in_any_form_and_any_place`, `a_commands_secrets_are_hidden`.
