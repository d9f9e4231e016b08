// Hands the library of lab/fleet/preload, which this program carries inside itself, to other processes.
#pragma once

#include <vector>

#include "io/descriptor.h"

namespace ff::lab {

// A file in memory, which stays open across exec.
Descriptor memory_file(const char* name);
// How other processes can open one of this one's files, for as long as it lives.
std::string path_of(const Descriptor& file);

// NAME=value, for each variable that makes a process load the library.
std::vector<std::string> preloading();

}  // namespace ff::lab
