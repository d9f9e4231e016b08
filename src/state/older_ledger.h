// The ledgers of formats 2 and 3 gave each shard a list of small blocks, whose records were messages of that
// time. An upgrade restarts every forwarder, which is just when their votes are needed, so they are
// converted.
#pragma once

#include "fabric/tables/ledger.h"

namespace ff {

// `blank` gets every chain of `older` that is whole.
void convert_older_ledger(Bytes older, int format, uint32_t shards, Ledger& blank);

}  // namespace ff
