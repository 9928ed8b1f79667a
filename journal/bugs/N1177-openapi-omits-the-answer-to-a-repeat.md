# N1177: the OpenAPI file lacks the answer to a repeated write

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** It has neither the 208 nor the header `Idempotency-Key`, so a generated client cannot send the key. It also lacks the 409 of `GET /v1/alerts`, the path `/v1/osmand/TOKEN`, and Basic authentication.

**Test.** [`open/N1177-openapi-omits-the-answer-to-a-repeat.py`](../../tests/known-bugs/open/N1177-openapi-omits-the-answer-to-a-repeat.py), an expected failure.
