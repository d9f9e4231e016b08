// The one reader of files that list networks. They come from any editor or spreadsheet, and a network that is
// passed over in silence would let its players in, or send them far away.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <fstream>
#include <span>

#include "packet/prefix.h"

namespace ff {

// All of these throw InputError.
Prefix read_network(std::string_view word);
std::ifstream open_network_list(const std::filesystem::path& path);

using NetworkRow = std::span<const std::string>;
// Calls `take` with the words and the number of each line that has any. `example` is such a line, with as
// many words as each must have. An InputError from `take` gets the file's name and the line.
void read_network_list(std::istream& text, const std::string& name, std::string_view example,
                       absl::FunctionRef<void(NetworkRow, uint32_t)> take);

}  // namespace ff
