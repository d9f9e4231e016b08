// A site's seating, as etcd stores it.
#include <algorithm>

#include "control/registry/schema.h"

namespace ff {
namespace {

using nlohmann::json;

json tenure_row(const Seating& seating, size_t shard) {
  json row{seating.seats[shard].holder, seating.seats[shard].since};
  std::vector<Line> lines{shard < seating.lines.size() ? seating.lines[shard] : Line{}};
  if (shard < seating.earlier_lines.size())
    std::ranges::copy(seating.earlier_lines[shard], std::back_inserter(lines));
  if (lines.back().ledger == 0) return row;
  for (const Line& line : lines) row.insert(row.end(), {json(line.ledger), json(line.since)});
  return row;
}

// A letter for each seat's kind. It is a capital if the site is the shard's anchor.
constexpr std::string_view kKindLetters = "veoVEO";
constexpr size_t kKinds = kKindLetters.size() / 2;

std::string kinds_of(const Seating& seating) {
  std::string letters;
  for (const Seat& seat : seating.seats)
    letters += kKindLetters[static_cast<size_t>(seat.kind) + (seating.anchors(letters.size()) ? kKinds : 0)];
  return letters;
}

void read_kinds(std::string_view letters, Seating& seating) {
  stored::require(letters.size() == kShards, "another number of seats' kinds");
  for (size_t shard = 0; shard < kShards; ++shard) {
    const size_t place = kKindLetters.find(letters[shard]);
    stored::require(place != std::string_view::npos, "an unknown kind of seat");
    seating.seats[shard].kind = static_cast<SeatKind>(place % kKinds);
    seating.anchored.push_back(place >= kKinds);
  }
}

Seating read_seating(const json& value, SiteId site, const etcd::Entry& entry) {
  const Revision revision = stored::read_number(value, entry);
  Seating seating{
      .revision = revision, .follows = value.value("follows", Revision::kNone), .stored_at = entry.modified};
  std::set<NodeId> seated{NodeId::kNone};
  for (const json& row : value.at("forwarders")) {
    const NodeInfo node{row.at(1), site, stored::read_endpoint(row.at(2)), stored::read_endpoint(row.back())};
    seating.forwarders.push_back(
        {node, static_cast<uint16_t>(stored::read_bounded(row.at(0), kMaxForwardersPerSite - 1))});
    seated.insert(node.id);
  }
  // Version 0.2.0 stored a row for the holder of empty seats.
  std::erase_if(seating.forwarders, [](const ForwarderRecord& row) { return row.node.id == NodeId::kNone; });
  const auto date = [&](Revision since) { return since == kThisWrite ? revision : since; };
  std::vector<Seat> tenures;
  std::vector<Line> lines;
  std::vector<std::vector<Line>> earlier_lines;
  for (const json& row : value.at("tenures")) {
    tenures.push_back({row.at(0), date(row.at(1))});
    lines.push_back(row.size() > 2 ? Line{row.at(2), date(row.at(3))} : Line{});
    std::vector<Line>& earlier = earlier_lines.emplace_back();
    stored::require(row.size() <= 4 + 2 * kMostEarlierLines, "too many lines");
    for (size_t at = 4; at < row.size(); at += 2) earlier.push_back({row.at(at), row.at(at + 1)});
    stored::require(seated.contains(tenures.back().holder), "a seat's holder is not seated");
  }
  for (const json& tenure : value.at("seats")) {
    seating.seats.push_back(tenures.at(tenure));
    seating.lines.push_back(lines.at(tenure));
    seating.earlier_lines.push_back(earlier_lines.at(tenure));
  }
  stored::require(seating.seats.size() == kShards, "another number of shards");
  seating.struck_at = date(value.value("struck_at", Revision::kNone));
  if (value.contains("kinds")) read_kinds(value["kinds"].get_ref<const std::string&>(), seating);
  for (const json& round_trip : etcd::read_list(value, "round_trips_ms"))
    seating.round_trips_ms.push_back(static_cast<uint16_t>(stored::read_bounded(round_trip, UINT16_MAX)));
  return seating;
}

}  // namespace

// Few pairs of a holder and a revision occur, so each seat is a position in a list of them.
std::string encode(const Seating& seating, Stamp stamp) {
  json value{{"forwarders", json::array()},
             {"tenures", json::array()},
             {"seats", json::array()},
             {"follows", seating.follows}};
  for (const auto& [node, number, ledger] : seating.forwarders) {
    json row{number, node.id, node.address.to_string()};
    if (node.wan_address != node.address) row.push_back(node.wan_address.to_string());
    value["forwarders"].push_back(row);
  }
  std::map<json, size_t> positions;
  for (size_t shard = 0; shard < seating.seats.size(); ++shard) {
    const auto [position, fresh] = positions.try_emplace(tenure_row(seating, shard), positions.size());
    if (fresh) value["tenures"].push_back(position->first);
    value["seats"].push_back(position->second);
  }
  if (const std::string kinds = kinds_of(seating);
      kinds.find_first_not_of(kKindLetters[0]) != std::string::npos)
    value["kinds"] = kinds;
  if (!seating.round_trips_ms.empty()) value["round_trips_ms"] = seating.round_trips_ms;
  if (seating.struck_at != Revision::kNone) value["struck_at"] = seating.struck_at;
  std::string bytes;
  json::to_cbor(stored::versioned(std::move(value), stamp), bytes);
  return bytes;
}

Seating decode_seating(const etcd::Entry& entry, SiteId site) {
  if (!entry.exists()) return {};
  return stored::decode(entry, [&](const json& value) { return read_seating(value, site, entry); });
}

}  // namespace ff
