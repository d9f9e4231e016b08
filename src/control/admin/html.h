// Makes text safe to put in a page, or in an attribute's double quotes.
#pragma once

#include <absl/strings/str_replace.h>

#include <string>

namespace ff {

inline std::string html_escaped(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

}  // namespace ff
