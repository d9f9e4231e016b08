// An endpoint as Asio takes it.
#pragma once

#include <boost/asio/ip/address.hpp>

#include "packet/address.h"

namespace ff {

template <typename Protocol>
Protocol::endpoint asio_endpoint(const Endpoint& endpoint) {
  return {boost::asio::ip::make_address(endpoint.address.to_string()), endpoint.port};
}

}  // namespace ff
