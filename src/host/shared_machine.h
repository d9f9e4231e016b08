// An agent makes the anycast addresses its machine's own, and a forwarder needs them routed to its device. So
// an agent that started beside a forwarder would end that forwarder.
#pragma once

#include "membership/service.h"

namespace ff {

// Throws InputError if a forwarder of these services runs in this network namespace.
void require_no_forwarder(const std::vector<Service>& services);

}  // namespace ff
