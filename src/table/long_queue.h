// std::deque allocates 512 bytes at a time, which is a call to malloc for every few large entries. This is
// for queues that gain millions of those within a second.
#pragma once

#include <boost/container/deque.hpp>

namespace ff {

template <typename Entry>
using LongQueue =
    boost::container::deque<Entry, void, boost::container::deque_options_t<boost::container::block_size<64>>>;

}  // namespace ff
