// Which service a flow belongs to.
#include "membership/service.h"

#include <gtest/gtest.h>

#include "membership/service_index.h"

namespace ff {
namespace {

using enum Protocol;

IpAddress address(std::string_view text) { return IpAddress::parse(text).value(); }

std::vector<Service> services() {
  return {{"web", {address("198.51.100.1")}, {kTcp}, {{80, 80}, {443, 443}}},
          {"game", {address("198.51.100.1"), address("2001:db8::1")}, {kTcp, kUdp}, {{7000, 7999}}}};
}

std::optional<ServiceId> find(std::string_view endpoint, Protocol protocol) {
  return find_service(services(), {.service = Endpoint::parse(endpoint).value(), .protocol = protocol});
}

TEST(Service, MatchesAddressProtocolAndPort) {
  EXPECT_EQ(find("198.51.100.1:443", kTcp), 0);
  EXPECT_EQ(find("198.51.100.1:7000", kTcp), 1);
  EXPECT_EQ(find("[2001:db8::1]:7999", kUdp), 1);
  EXPECT_FALSE(find("198.51.100.1:443", kUdp));
  EXPECT_FALSE(find("198.51.100.1:6999", kTcp));
  EXPECT_FALSE(find("198.51.100.1:8000", kTcp));
  EXPECT_FALSE(find("[2001:db8::1]:80", kTcp));
}

TEST(Service, KnowsItsAddresses) {
  EXPECT_TRUE(is_service_address(services(), address("2001:db8::1")));
  EXPECT_FALSE(is_service_address(services(), address("198.51.100.2")));
}

TEST(ServiceIndex, AgreesWithASearchOfTheLists) {
  std::vector<Service> many = services();
  for (uint32_t number = 0; number < 20; ++number) {
    many.push_back({.addresses = {IpAddress::v4(number / 2), IpAddress::v4(100 + number)},
                    .protocols = {number % 3 == 0 ? Protocol::kTcp : Protocol::kUdp},
                    .ports = {{static_cast<uint16_t>(number % 4), 4}}});
  }
  const ServiceIndex index(many);
  for (uint32_t draw = 0; draw < 130 * 12; ++draw) {
    const Flow flow{.service = {IpAddress::v4(draw / 12), static_cast<uint16_t>(draw % 6)},
                    .protocol = draw % 12 < 6 ? Protocol::kTcp : Protocol::kUdp};
    ASSERT_EQ(index.find(flow), find_service(many, flow));
    ASSERT_EQ(index.has(flow.service.address), is_service_address(many, flow.service.address));
  }
}

}  // namespace
}  // namespace ff
