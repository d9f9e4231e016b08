// Players outlive etcd, but nothing can change without it. So `status` tells of one loss that would take it.
#pragma once

#include "control/operate/survey.h"

namespace ff {

// Names a machine or a site without which etcd has no majority. A member counts as in a site if it has a
// node's address, or is in a /24 or /64 in which only that site has nodes.
std::optional<std::string> weakness_of_etcd(const Survey& survey);

}  // namespace ff
