# A site that was being removed could be undrained

**Found by** a tester of the operator's tools. After `site remove` and then `backend undrain`, new players went to the site again, while `site remove` said that it was draining.

**Cause.** An undrain did not look at the site's standing, and a repeated removal does not drain again.

**Fix.** Both undrains of a whole site refuse, and name `site add`, which undoes a removal.

**Test.** `test_a_site_joins_and_others_leave`.
