#include "lab/check/describe.h"

#include <fmt/format.h>

#include <ranges>

#include "lab/check/excuses.h"

namespace ff::lab {
namespace {

constexpr size_t kMostListed = 6;

std::string when(Time time, Time zero) {
  if (time == kNever) return "never";
  return zero == kNever ? "before 0" : fmt::format("{:.0f}", to_ms(time - zero));
}

std::string describe_server(ServerId id, const Record& record, Time zero) {
  if (id == kNoServer) return "no server";
  const Server& server = record.server(id);
  return fmt::format("site {} backend {} life {}{}", server.site, server.backend, server.incarnation,
                     server.died == kNever ? "" : fmt::format(" (died {})", when(server.died, zero)));
}

std::string describe_trouble(const Trouble& trouble, Time zero) {
  std::string text;
  for (const Delivery& stall : trouble.stalls | std::views::take(kMostListed)) {
    text += fmt::format("; stall {}..{}", when(stall.written, zero), when(stall.delivered, zero));
  }
  const auto is_relevant = [&](const Loss& loss) {
    return trouble.stalls.empty() || loss.retry >= trouble.stalls.front().written;
  };
  for (const Loss& loss :
       trouble.losses | std::views::filter(is_relevant) | std::views::take(2 * kMostListed)) {
    text += fmt::format("; {} {} (retry {})", name_of(loss.reason), when(loss.sent, zero),
                        when(loss.retry, zero));
  }
  return text;
}

}  // namespace

std::string describe(const Story& story, const TrafficGroup& group, const Record& record, Time zero) {
  std::string text = fmt::format(
      "conn {} of {:?}, first sent {}, established {}, {} {}; ingress site {} then {}, convergence {:.0f}, "
      "usual delay {:.0f}; served by {}",
      story.conn, group.name, when(story.first_sent, zero), when(story.established, zero),
      name_of(story.ending), when(story.ended, zero), story.first_site, story.last_site,
      to_ms(story.convergence), to_ms(usual_delay(story, record)),
      describe_server(story.server, record, zero));
  if (story.previous_server != kNoServer) {
    text += "; reuses a tuple of " + describe_server(story.previous_server, record, zero);
  }
  if (story.stream_errors > 0) text += fmt::format("; {} stream errors", story.stream_errors);
  return story.trouble ? text + describe_trouble(*story.trouble, zero) : text;
}

std::string describe_misrouted(const Observation& seen, ServerId first, const Record& record, Time zero) {
  return fmt::format("misrouted: conn {} belongs to {}, but {} was handed {} packets by {}, through site {}",
                     seen.conn, describe_server(first, record, zero),
                     describe_server(seen.server, record, zero), seen.packets, when(seen.at, zero),
                     seen.site);
}

std::string describe_doubled(const Observation& seen, const Record& record, Time zero) {
  return fmt::format("doubled: {} was handed a datagram of conn {} again at {}, through site {}",
                     describe_server(seen.server, record, zero), seen.conn, when(seen.at, zero), seen.site);
}

}  // namespace ff::lab
