// Prints rows of JSON as a table for people.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace ff::cli {

// "yes" and "no" for flags, "?" for null, and a list's items with commas between.
std::string cell_text(const nlohmann::json& value);
// A large number as text, such as "1.25M". Any other value is left as it is.
nlohmann::json abbreviated(const nlohmann::json& value);
// The headings are the fields' names.
void print_table(const nlohmann::json& rows, const std::vector<std::string>& fields);
std::string utc_text(std::chrono::seconds since_1970);
void print_json(const nlohmann::json& value);

}  // namespace ff::cli
