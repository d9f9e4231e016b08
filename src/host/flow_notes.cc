#include "host/flow_notes.h"

namespace ff {
namespace {

uint32_t kernel_ms() { return static_cast<uint32_t>(bpf::coarse_ms()); }

// A full map drops its oldest notes, and our own lookup makes none younger.
bool will_last(const bpf::FlowTarget& note) {
  constexpr uint32_t kSafeForMs = 100;
  return kernel_ms() - note.noted_at_ms < kSafeForMs;
}

// Whether the host's NAT still knows a flow is not known, so it is mapped. A container's UDP flow is the
// exception, since NAT sees none of its replies and so cannot have mistaken one.
bpf::FlowTarget note_for(const Flow& flow, const bpf::Target& target, uint16_t seen_port) {
  return {.target = target,
          .noted_at_ms = kernel_ms(),
          .is_mapped = flow.is_tcp() || target.is_local || target.origin != bpf::Origin::kLearnt,
          .seen_port = seen_port};
}

bpf::FlowKey question_of(const Flow& flow, const bpf::Target& target, uint32_t seen_port = 0) {
  const bpf::PortKey server = target.origin != bpf::Origin::kNone
                                  ? server_of(target, flow.is_tcp())
                                  : bpf::server_key(flow.service, flow.is_tcp(), true);
  return {bpf::as_seen(flow.client, seen_port), server.end, server.is_tcp};
}

}  // namespace

FlowNotes::FlowNotes(BpfObject& programs, Inheritance& inheritance, bpf::HostState& state)
    : state_(state),
      ports_(programs.map<bpf::PortKey, bool>("targeted_ports_map")),
      flows_(programs, inheritance, "flow_targets"),
      questions_(programs, inheritance, "questions"),
      servers_(programs.map<bpf::PortKey, bool>("servers_map")),
      news_(programs.map<uint32_t, bpf::FlowNews>("flow_news_map")),
      dropped_(programs.map<bpf::FlowKey, bpf::Drops>("dropped_map")),
      links_map_(programs.map<IpAddress, uint32_t>("target_links_map")) {}

// A predecessor may have left some.
const FlowNotes::Links& FlowNotes::links() {
  if (links_) return *links_;
  const auto all = links_map_.all();
  return links_.emplace(all.begin(), all.end());
}

void FlowNotes::set_links(const Links& links) {
  const Links& before = this->links();
  for (const auto& [address, link] : before) {
    if (!links.contains(address)) links_map_.erase(address);
  }
  for (const auto& [address, link] : links) {
    const auto known = before.find(address);
    if (known == before.end() || known->second != link) links_map_.try_put(address, link);
  }
  links_ = links;
}

bool FlowNotes::add_port(const bpf::PortKey& port, const bpf::Target& target) {
  if (target.origin == bpf::Origin::kNone) return true;
  store_once(state_.has_targets, 1U);
  const bpf::PortKey server = server_of(target, port.is_tcp != 0);
  if (!target.hides_player() && !servers_.find(server)) servers_.try_put(server, target.is_local);
  return ports_.find(port) || ports_.try_put(port, true);
}

bool FlowNotes::lead(const Flow& flow, const bpf::Target& target, uint16_t seen_port, bool is_settled) const {
  bpf::FlowTarget note = flows_.find(bpf::key_of(flow)).value_or(bpf::FlowTarget{});
  if (note.target != target) {
    note = note_for(flow, target, seen_port);
  } else if (will_last(note) && note.is_settled == is_settled) {
    return true;
  }
  note.is_settled = is_settled;
  note.noted_at_ms = kernel_ms();
  return flows_.try_put(bpf::key_of(flow), note);
}

Duration FlowNotes::leave_as_asked(const Flow& flow, bool is_settled, bool is_doubted) const {
  if (!ports_.find(bpf::port_of(flow))) return {};
  bpf::FlowTarget note = flows_.find(bpf::key_of(flow)).value_or(bpf::FlowTarget{});
  if (note.target.origin != bpf::Origin::kNone) return {};  // Its news is on the way.
  note.noted_at_ms = kernel_ms();
  note.is_settled = is_settled;
  is_doubted = is_doubted && !has_had_own_server(flow);
  if (!std::exchange(note.is_doubted, is_doubted) && is_doubted) note.since_ms = note.noted_at_ms;
  flows_.try_put(bpf::key_of(flow), note);
  return is_doubted ? 1ms * (note.noted_at_ms - note.since_ms) : 0ms;
}

bool FlowNotes::is_unsettled(const Flow& flow) const {
  return ports_.find(bpf::port_of(flow)) &&
         !flows_.find(bpf::key_of(flow)).value_or(bpf::FlowTarget{}).is_settled;
}

bool FlowNotes::unmap_if_dropped(const Flow& flow) const {
  const bpf::FlowKey key = bpf::key_of(flow);
  std::optional<bpf::FlowTarget> note = dropped_.find(key) ? flows_.find(key) : std::nullopt;
  return note && std::exchange(note->is_mapped, false) && flows_.try_put(key, *note);
}

uint32_t FlowNotes::station_of(const Flow& flow) const {
  return flows_.find(bpf::key_of(flow)).value_or(bpf::FlowTarget{}).station;
}

void FlowNotes::forget_station(const Flow& flow) const {
  std::optional<bpf::FlowTarget> note = flows_.find(bpf::key_of(flow));
  if (note && std::exchange(note->station, 0) != 0) flows_.try_put(bpf::key_of(flow), *note);
}

void FlowNotes::lead_round_nat(const Flow& flow) const {
  std::optional<bpf::FlowTarget> note = flows_.find(bpf::key_of(flow));
  if (!note) return;
  note->is_mapped = true;
  note->is_displaced = false;
  flows_.try_put(bpf::key_of(flow), *note);
}

std::optional<bpf::Question> FlowNotes::find_question(const Flow& flow, const bpf::Target& target) const {
  return questions_.find(question_of(flow, target));
}

bool FlowNotes::has_had_own_server(const Flow& flow) const {
  const std::optional<bpf::Question> question = questions_.find(question_of(flow, {}));
  return question && question->is_players && question->asked == flow.service;
}

bool FlowNotes::forget(const Flow& flow) const {
  const std::optional<bpf::FlowTarget> note = flows_.find(bpf::key_of(flow));
  if (!note) return false;
  flows_.erase(bpf::key_of(flow));
  if (note->target.origin == bpf::Origin::kNone) return false;
  const bpf::FlowKey key = question_of(flow, note->target, note->seen_port);
  const std::optional<bpf::Question> question = questions_.find(key);
  if (question && question->asked == flow.service) questions_.erase(key);
  return true;
}

std::optional<Flow> FlowNotes::find_twin(const Flow& flow, const bpf::Target& target) const {
  const std::optional<bpf::Question> question = questions_.find(question_of(flow, target));
  if (!question || !question->is_translated || question->asked == flow.service) return std::nullopt;
  return Flow{flow.client, question->asked, flow.protocol};
}

void FlowNotes::forget_twin(const Flow& flow, const bpf::Target& target) const {
  questions_.erase(question_of(flow, target));
}

void FlowNotes::remind(std::span<const Led> flows) const {
  const uint32_t now = bpf::coarse_s();
  BpfBatch<bpf::FlowKey, bpf::Question> questions;
  BpfBatch<bpf::FlowKey, bpf::FlowTarget> notes;
  for (const auto& [flow, target, mark, exit, seen_port] : flows) {
    const bool has_target = target.origin != bpf::Origin::kNone;
    questions.add(question_of(flow, target, seen_port), {.used_at_s = now,
                                                         .mark = mark,
                                                         .exit = exit,
                                                         .asked = flow.service,
                                                         .is_translated = has_target,
                                                         .is_open = flow.is_tcp(),
                                                         .is_marked_if_tracked = mark != 0,
                                                         .is_players = true,
                                                         .was_answered = 1,
                                                         .own_port = seen_port != 0 ? flow.client.port : 0U});
    if (has_target) notes.add(bpf::key_of(flow), note_for(flow, target, seen_port));
  }
  questions_.put_all(questions);
  flows_.put_all(notes);
}

std::vector<bpf::FlowNews> FlowNotes::take_news() {
  std::vector<bpf::FlowNews> news;
  const uint32_t count = load_once(state_.news);
  if (std::exchange(news_seen_, count) == count) return news;
  while (const std::optional<bpf::FlowNews> one = news_.pop()) news.push_back(*one);
  return news;
}

std::optional<Duration> FlowNotes::displaced_for(const Flow& flow) const {
  const std::optional<bpf::FlowTarget> note = flows_.find(bpf::key_of(flow));
  if (!note || !note->is_displaced) return std::nullopt;
  return 1ms * std::max(static_cast<int32_t>(note->told_at_ms - note->since_ms), 0);
}

}  // namespace ff
