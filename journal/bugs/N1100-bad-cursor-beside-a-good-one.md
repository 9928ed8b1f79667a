# N1100: a bad `after` passes beside a good `Last-Event-ID`

State: fixed. Found by schemathesis in CI, by chance, after six other seeds had passed.

**How it showed.** `GET /v1/alerts?after=garbage` with `Last-Event-ID: 0` got 200.

**Cause.** The header overrides the parameter, and only the winner was parsed.

**Fix.** Both are parsed first. So is `limit`, which a stream checked only after a call that can end in a `problem` event.
The only other override among the routes' inputs is a token in the header over one in a tracker's URL, where the loser grants nothing.

**Test.** `a_bad_cursor_is_refused_although_the_other_one_is_good`.
