// Puts the process's large tables on huge pages, which a thread of their own fills ahead of need.
#pragma once

namespace ff {

// From any thread, and as often as it likes. If the system refuses, the tables stay in the heap.
void use_huge_pages_for_tables();

}  // namespace ff
