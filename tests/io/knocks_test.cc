#include "io/knocks.h"

#include <gtest/gtest.h>

#include "io/clock.h"
#include "io/poller.h"

namespace ff {
namespace {

constexpr size_t kKnock = 4;
const Endpoint kAnyPort{IpAddress::v4(0x7f000001), 0};

class KnocksTest : public testing::Test {
 protected:
  void send(std::initializer_list<size_t> sizes) {
    for (const size_t size : sizes) sender_.send(main_.local(), std::vector<uint8_t>(size));
    sender_.flush();
  }
  static bool is_readable(int fd, Duration within) {
    Poller poller;
    poller.watch(fd, 0);
    return !poller.wait_until(clock_now() + within).empty();
  }
  std::vector<size_t> received() {
    std::vector<size_t> sizes;
    while (is_readable(main_.fd(), sizes.empty() ? 5000ms : 20ms)) {
      for (const Datagram& datagram : main_.receive()) sizes.push_back(datagram.bytes.size());
    }
    return sizes;
  }

  UdpSocket sender_{kAnyPort};
  UdpSocket main_{kAnyPort};
  Knocks knocks_{Knocks::bind_beside(main_, kKnock)};
};

TEST_F(KnocksTest, OtherDatagramsWakeNobody) {
  send({3, 5, 100, 1400});
  EXPECT_EQ(received(), (std::vector<size_t>{3, 5, 100, 1400}));
  EXPECT_FALSE(is_readable(knocks_.fd(), 0ms));
}

TEST_F(KnocksTest, AKnockIsHeardEvenAtTheEndOfARun) {
  send({100, 100, kKnock, 100});
  EXPECT_EQ(received(), (std::vector<size_t>{100, 100, 100}));
  EXPECT_TRUE(is_readable(knocks_.fd(), 5s));
  knocks_.clear();
  EXPECT_FALSE(is_readable(knocks_.fd(), 0ms));
}

TEST_F(KnocksTest, ASecondNodeAtTheAddressIsStillRefused) {
  EXPECT_THROW(UdpSocket::bind(main_.local()), std::system_error);
}

}  // namespace
}  // namespace ff
