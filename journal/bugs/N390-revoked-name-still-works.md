# N390: revoking a name succeeds while a folder's token of that name works

State: fixed

**Found by** a tester (a model), as a lead.

**How it showed.** With an issued token and a key folder's token of one name, `DELETE /v1/tokens/NAME` answered 204, and the second went on working.

**Cause.** Only the records were searched. A folder's tokens are in each node's own file, which the cluster cannot change.

**Fix.** The issued tokens are revoked as before. If the answering node's folder has one of that name, the answer is then 409, and names `convoy keys --revoke`.
The 404 for a name that only the folder has says so too.

**Test.** `revoking_a_name_does_not_succeed_while_a_folders_token_has_it`, in `api/tests/http/tenants.rs`, seen to fail.

**Cost.** A script that shares a name on purpose now gets an error, though its tokens are revoked. Revoking by ID avoids that. Other nodes' folders are not consulted.
