// A service's token is made from the key and a name, with no access to etcd. Names are used again, by other
// studios too. So each service has names for its tokens that no other has had, or will have.
#pragma once

#include <set>

#include "membership/service.h"

namespace ff {

// A service's name, or that with '@' and a number.
bool is_token_name(std::string_view text);

// Gives `next` its token names. A service that goes on keeps those that it has in `before`. Both lists are by
// number. `spent` has the names of all the services before those, and gets theirs.
void name_tokens(std::vector<Service>& next, const std::vector<Service>& before,
                 std::set<std::string>& spent);

}  // namespace ff
