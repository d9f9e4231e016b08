# `backend add` refused a file with an inline list

**Found by** a model-labelled tester. A file with `backend = [{ name = "game0" }]` is valid, but the command ended with a TOML error.

**Cause.** It appended a `[[backend]]` table, which TOML forbids after an inline array.

**Fix.** It inserts an inline table after the last one, and leaves the rest of the text as it is.

**Cost.** None.

**Test.** `test_a_backend_is_added_to_an_inline_list_too`.
