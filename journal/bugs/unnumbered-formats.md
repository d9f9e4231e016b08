# Formats that changed under one number

**How it showed.** A model-labelled tester upgraded from 44b07a5, an earlier build of 0.4.0. Its ledgers were emptied with no word, so a forgotten host's UDP clients reached a second server,
and beside a dead host everybody was refused. A handover failed with "damaged", and a restart node by node refused players while `status` was green.

**Cause.** Messages and a handover's state had gained fields while their versions stayed at 3 and 4, since we took 0.4.0 for one unfinished release. The ledger's number did rise, and another number meant a blank ledger.

**Fix.** The wire's version is 4 and the handover's 5, so the builds refuse each other by name, and the changelog's upgrade applies. A ledger of format 2 is converted in place. It has no stamp meanwhile,
so a crash leaves it blank and not wrong. A ledger's stamp no longer follows the wire's version.

**Cost.** The whole fabric restarts once. Whoever restarts such a fabric node by node instead, against the changelog, now loses its players, as from 0.3.0; before, that only refused some.

**Test.** `LedgerFileTest.OpensWholeInFormat2`, whose chains 44b07a5 wrote. No test notices a field that is added without a new version.
