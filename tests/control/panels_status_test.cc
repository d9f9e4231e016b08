#include <gtest/gtest.h>

#include "control/admin/node_status.h"
#include "tests/control/fixtures.h"

namespace ff::test {
namespace {

class PanelsStatusTest : public testing::Test {
 protected:
  Config with(const std::string& lines) const {
    return parse_config(lines + forwarder_file({"http://127.0.0.1:2379"}), folder_ / "node.toml");
  }

  Scratch folder_;
};

TEST_F(PanelsStatusTest, TheFileGivesTheTermsOrIsRefused) {
  EXPECT_EQ(with("").settings.panels, (PanelTerms{.copies = 7}));
  EXPECT_EQ(with("copies = 3\npanels = \"central\"\n").settings.panels,
            (PanelTerms{.copies = 3, .central = true}));
  for (const char* line : {"copies = 2\n", "copies = 99\n", "copies = \"all\"\n", "panels = \"near\"\n"})
    EXPECT_THROW(with(line), InputError) << line;
}

TEST_F(PanelsStatusTest, AForwarderReportsEtcdsPanelsAndTheFewestSpareVotes) {
  const Panel west = Panel::of(SiteSet::first(2));
  const Panel ends = Panel::of(SiteSet::only(0) | SiteSet::only(2));
  Membership membership{
      .panels = std::make_shared<Panels>(Panels{{{ends, 2}, {west, 0}, {west, 0}}, {ends, west}, true})};
  membership.site_record = SiteRecord::founded_with({"s0", "s1", "s2"});
  membership.sites.resize(
      3, {std::make_shared<std::vector<ForwarderRecord>>(), std::make_shared<std::vector<HostRecord>>()});
  const SiteStatus voting{.health = Health::kAlive, .settled = true};
  const nlohmann::json status =
      status_json(ForwarderStatus{.sites = {voting, voting, {.health = Health::kDead}}},
                  {.config = std::make_shared<Config>(with("")),
                   .registry = {.membership = std::make_shared<Membership>(membership)}});
  EXPECT_EQ(status["copies"], 2);
  EXPECT_EQ(status["panels"], nlohmann::json::parse(R"([
      {"anchor": "s0", "voters": ["s0", "s1"], "shards": 2, "voting": 2, "quorum": 2},
      {"anchor": "s2", "voters": ["s0", "s2"], "shards": 1, "voting": 1, "quorum": 2}])"));
  EXPECT_NE(metrics_text(status).find("\nflowfabric_spare_votes -1"), std::string::npos);
}

}  // namespace
}  // namespace ff::test
