#include "control/services/token_names.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <ranges>

#include "control/config/config.h"

namespace ff {
namespace {

std::string_view name_in(std::string_view token_name) { return token_name.substr(0, token_name.find('@')); }

std::string unspent_form_of(const std::string& name, const std::set<std::string>& spent) {
  std::string form = name;
  for (size_t life = 2; spent.contains(form); ++life) form = fmt::format("{}@{}", name, life);
  return form;
}

}  // namespace

bool is_token_name(std::string_view text) {
  const std::string_view number = text.substr(name_in(text).size());
  return is_plain_name(name_in(text)) && number.size() != 1 &&
         std::ranges::all_of(number | std::views::drop(1), absl::ascii_isdigit);
}

void name_tokens(std::vector<Service>& next, const std::vector<Service>& before,
                 std::set<std::string>& spent) {
  for (const Service& old : before) std::ranges::copy(token_names_of(old), std::inserter(spent, spent.end()));
  for (size_t id = 0; id < next.size(); ++id) {
    Service& service = next[id];
    const bool is_in_force = !service.addresses.empty();
    std::vector<std::string> names;
    if (id < before.size() && !(is_in_force && before[id].addresses.empty()) &&
        (service.name == before[id].name || std::ranges::count(service.former_names, before[id].name) > 0))
      names = token_names_of(before[id]);
    if (std::ranges::count(names, service.name, name_in) == 0)
      names.push_back(unspent_form_of(service.name, spent));
    service.token_names.clear();
    if (names != token_names_of(service)) service.token_names = std::move(names);
  }
}

}  // namespace ff
