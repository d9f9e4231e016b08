// How a drill divides the machine's cores between the fabric and its own threads.
#pragma once

#include <vector>

#include "lab/scenario/scenario.h"

namespace ff::lab {

// Takes `count` cores away from this thread, and so from all that it starts later. Throws InputError if that
// would leave it none.
std::vector<int> reserve_cores(size_t count);

// Enough threads for the wide-area relay to carry this share of the scenario's load.
size_t relay_threads_for(const Scenario& scenario, double share);

// The lab's few threads stand for whole networks, and must not get the mere share of one node when cores are
// short. Lowers the nice value of this thread and its future threads if it may, and returns what to add to
// the nodes' so that they rank below it either way.
int outrank_nodes();

// Lets this thread run before any other, where the user may ask for that. Otherwise a process that it signals
// can take its core, and an event that concerns hundreds of them is smeared over time.
bool prefer_this_thread();

// The CPU time of this process so far, without its children's.
double own_cpu_s();

// The time that all cores have spent idle since the machine started.
double machine_idle_s();

}  // namespace ff::lab
