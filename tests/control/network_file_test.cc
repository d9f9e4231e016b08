#include "control/config/network_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "control/registry/network_record.h"

namespace ff {
namespace {

std::vector<MappedNetwork> networks_in(const std::string& text) {
  std::istringstream stream(text);
  return read_networks(stream, "map", {"west", "east"});
}

std::string mistake_in_map(const std::string& text) {
  try {
    networks_in(text);
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

std::string stored_map_of(const std::string& text) {
  const Service game{.name = "game",
                     .addresses = {IpAddress::v4(1), *IpAddress::parse("2001:db8::1")},
                     .protocols = {Protocol::kTcp, Protocol::kUdp},
                     .ports = {{7000, 7099}}};
  return StoredMap::encode(NetworkMap::lay_out(networks_in(text), {game}));
}

TEST(NetworkFile, IsReadAsPeopleSaveIt) {
  const std::string plain = stored_map_of("10.0.0.0/8 west\n10.1.2.3/32 east\n2001:db8::/32 east\n");
  for (const char* text :
       {"\xef\xbb\xbf# A map\r\n\r\n10.0.0.0/8\twest # most\r\n  10.1.2.3  east\r\n2001:DB8::/32 east",
        "\"2001:db8::/32\",\"east\"\n10.1.2.3;east\n10.0.0.0/8, west\n10.0.0.0/8 west\n",
        "# A map\r10.0.0.0/8 west # most\r10.1.2.3 east\r2001:db8::/32 east\r",
        "; A list\n10.0.0.0/8 ; west ; most\n;10.1.2.3;east\n;;\n#\xe2\x80\xa8 2001:db8::/32 east\n",
        "10.0.0.0/9 west\n10.128.0.0/9 west\n10.1.2.3 east\n2001:db8::/32 east\n"})
    EXPECT_EQ(stored_map_of(text), plain) << text;
}

TEST(NetworkFile, AMistakeIsRefusedWithItsLine) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"10.0.0.0/8", "expected a network and a site"},
      {"10.0.0.0/8 west east", "expected a network and a site"},
      {"10.0.0.0/8 west; 11.0.0.0/8 west", "expected a network and a site"},
      {"10.0.0.1/8 west", "no bit set beyond"},
      {"10.0.0.0/33 west", "expected a network like"},
      {"::ffff:10.0.0.0/8 west", "expected a network like"},
      {std::string("10.0.0.0\0x west", 15), "is no text"},
      {"10.0.0.0/8 north", "the sites are west, east"},
      {"192.0.2.0/24 east", "line 1 gives 192.0.2.0/24 to west"},
      {"\xff\xfe", "UTF-16"},
      {std::string(5000, ' '), "longer than"}};
  for (const auto& [line, problem] : cases) {
    EXPECT_THAT(mistake_in_map("192.0.2.0/24 west\n\n" + line + "\n"),
                testing::AllOf(testing::StartsWith("map:3: "), testing::HasSubstr(problem)));
  }
  EXPECT_EQ(mistake_in_map("# nothing\n"), "map: it lists no network");
}

TEST(NetworkFile, TakesAMillionNetworksAndNoMore) {
  std::string text;
  for (uint32_t network = 0; network < kMostNetworks; ++network)
    text += fmt::format("{}/24 {}\n", IpAddress::v4(network * 3 << 8).to_string(),
                        network % 2 == 0 ? "west" : "east");
  const auto stored = StoredMap::of(stored_map_of(text));
  EXPECT_LT(stored->bytes.size(), 6'100'000U);
  for (uint32_t block = 0; block < 3 * kMostNetworks; ++block) {
    ASSERT_EQ(stored->map.site_of(IpAddress::v4(block << 8 | 9)),
              block % 3 == 0 ? std::optional<SiteId>(block / 3 % 2) : std::nullopt);
  }
  EXPECT_EQ(mistake_in_map(text + "::/0 west\n"), "map:1000001: a map has 1000000 networks at most");
}

TEST(StoredMap, KeepsEverythingAndRefusesOrSurvivesAnyDamage) {
  const std::string bytes = stored_map_of("0.0.0.0/0 west\n255.255.255.255 east\n64:ff9b::a00:0/104 east\n");
  const auto stored = StoredMap::of(bytes);
  EXPECT_EQ(StoredMap::encode(stored->map.contents()), bytes);
  EXPECT_EQ(stored->map.site_of(Flow{{*IpAddress::parse("64:ff9b::a01:203"), 1},
                                     {*IpAddress::parse("2001:db8::1"), 7099},
                                     Protocol::kUdp}),
            1);
  for (size_t at = 0; at < bytes.size(); at += at > 150 && at + 300 < bytes.size() ? 97 : 1) {
    std::string damaged = bytes;
    damaged[at] ^= static_cast<char>(1 << at % 8);
    try {
      EXPECT_NE(StoredMap::of(damaged)->name, stored->name);
    } catch (const Refused& refusal) {
      EXPECT_THAT(refusal.what(), testing::HasSubstr("the map of networks"));
    }
  }
}

}  // namespace
}  // namespace ff
