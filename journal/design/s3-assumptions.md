# Three assumptions about S3

All three were found by comparing the code with the documentation of S3 and of its client library.

| Assumption | Change | Not chosen |
|---|---|---|
| The store honours `If-None-Match` | A writer creates a temporary object twice before its first write, and exits if the second creation succeeds. | A test on a real object would overwrite it on exactly the stores that fail. |
| Keys in the environment last for ever | AWS's variables select a source that is renewed: a web identity, a file or profile, a container's endpoint or an instance's. | AWS's default chain, which contacts the metadata address whenever nothing is set. That delays each request outside EC2, and could sign a request to another vendor's store with the machine's role. |
| A listing is ordered | The client sorts it, and applies `start-after` again. | Refusing such stores, which one listing cannot detect. |

**Cost.** Four requests for each takeover, five with a bucket. A credentials file without an expiry is read for each request. Only the file and the container's endpoint were tested, against mocks.

**Tests.** `bucket_compatibility_test.go`, `TestCommandRefusesAStoreThatReplacesObjects`.
