// An upgrade restarts every forwarder, which is just when their votes are needed, so earlier formats of the
// ledger are converted. Formats 2 and 3 gave each shard a list of small blocks, whose records were messages
// of that time. Format 4 had today's ring and records, and no checksums.
#pragma once

#include "fabric/tables/ledger.h"

namespace ff {

// `blank` gets every chain of `older`. False if any is damaged, since the others may then be too.
bool convert_older_ledger(Bytes older, int format, uint32_t shards, Ledger& blank);

}  // namespace ff
