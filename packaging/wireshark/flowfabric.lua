-- Shows the datagrams between flowfabric's nodes: the header, each message, and the players' packets inside.
-- Copy it to ~/.local/lib/wireshark/plugins, or run `tshark -X lua_script:flowfabric.lua`. It takes UDP port
-- 7000, and any other whose datagrams parse. It does not check tags, so it needs no key.

local VERSION, LENGTH_OFFSET, HEADER_BYTES, TAG_BYTES = 6, 30, 44, 12
local CHANNELS = { [0] = "tunnel", "table", "liveness" }
local REFUSALS = { [0] = "no backend", "table full", "conflict", "dead host", "busy", "timeout", "limited", "blocked" }
local CONTACTS = { [0] = "direct", "relayed", "stalled", "suspect", "dead", "unheard" }

-- The structs of src/fabric/messages.h, in the order of their type numbers. A field is `name` for a number or
-- `name:type`; `name:type*` is a list.
local MESSAGES = {
  { "Data", "hold packet:packet" },
  { "Admit", "ingress id ballot:ballot epoch packet:packet repeated proven name:DatagramName may_be_old waited_ms step" },
  { "Rejected", "flow:flow floor:ballot" },
  { "Query", "id flow:flow asker bar_ms relies_on numbers:Numbers step" },
  { "Mine", "id flow:flow hold asker isns:Isns quiet" },
  { "Absent", "id flow:flow floor:ballot asker" },
  { "NotMine", "flow:flow hold numbers:Numbers" },
  { "Fragment", "received:ballot packet:packet" },
  { "Who", "node" },
  { "Introduce", "node:NodeInfo lives" },
  { "Offer", "id runner round host ballot:ballot epoch panel stamp packet:packet repeated proven name:DatagramName step" },
  { "Moved", "ingress received:ballot host packet:packet name:DatagramName is_copy id" },
  { "Open", "id flow:flow isn persist named" },
  { "Chosen", "id host ballot:ballot epoch may_be_old step" },
  { "Refused", "id why" },
  { "Propose", "id:proposal flow:flow host ballot:ballot isn epoch collectors overrides claims shift" },
  { "Grant", "id:grant may_be_old more" },
  { "Deny", "id rival of_override is_racing" },
  { "Routed", "flow:flow route:Route spread isns:Isns" },
  { "Release", "flow:flow host floor:ballot spread" },
  { "Read", "id flow:flow epoch bar_ms shift" },
  { "Votes", "id sure votes:Route* behind isns:Isns proposed_ms" },
  { "Config", "shard seats:Seat*" },
  { "Copy", "id shard epoch first last" },
  { "Page", "id shard first last entries:Listed* cover:Cover" },
  { "Behind", "id shard" },
  { "Stamp", "sent ballot:ballot" },
  { "Proposed", "id round host ballot:ballot epoch panel collector stamp resent step" },
  { "Vouch", "runner round:vouch may_be_old more" },
  { "Found", "flow:flow route:Route" },
  { "Ping", "sent" },
  { "Pong", "sent" },
  { "Returned", "received:ballot host hint:Votes packet:packet name:DatagramName id" },
  { "Closed", "flow:flow seq" },
  { "Brief", "flow:flow route:Route ack" },
  { "Beat", "clock:ballot sent host closed known settled reply hears hearing weightless tenures claims services lacks_copies strain flooded filtered" },
  { "Report", "clock:ballot sent covers known settled reaches sites:number* exceptions:Exception* listing:Listing misses misses_directly voting links:LinkLosses tenures claims staffed services:ServiceVersions roll:RollCall whole strained swamped hears_voucher" },
  { "Echo", "sent" },
  { "View", "clock:ballot touched sites:SiteView* round_trips_us:number* exceptions:Exception* relays:NodeInfo* large_fabric listing:Listing hears_nobody census:Census links_are_lossy hard_to_reach services:ServiceVersions roll:RollCall swamped" },
  { "Relay", "to:Address from:Address hops channel urgent messages:messages" },
  { "Owed", "flow:flow isn within_ms settled" },
  { "SoleCopy", "copy:Copy line" },
  { "Verified", "flow:flow route:Route received:ballot id" },
  { "Passed", "received:ballot packet:packet name:DatagramName" },
  { "Relayed", "from:Address channel messages:messages" },
  { "Finished", "flow:flow host isn spread seal:Seal" },
  { "Confirmed", "flow:flow" },
  { "Deposit", "sent:ballot epoch page:Page votes:bytes" },
  { "DepositKept", "id shard" },
  { "NoPlace", "id has_spare needs_proof" },
  { "Admitted", "id flow:flow hold" },
  { "Place", "open:Open ingress" },
  { "Placed", "open:Open ingress host" },
  { "Resident", "flow:flow host spread" },
  { "Witness", "id flow:flow host epoch ack owner counter shift" },
  { "Witnessed", "id voted rival isns:Isns" },
  { "PortsUsed", "round sent:PortCounts" },
  { "PortsHeard", "sent:PortCounts heard:PortCounts is_overloaded" },
  { "Changes", "of listing:Listing after exceptions:Exception* cleared:number*" },
  { "ChangesRead", "of last" },
  { "Kept", "id host" },
  { "NoWayBack", "flow:flow seq sent:ballot" },
  { "GetRoster", "offset" },
  { "Roster", "revision offset last part:bytes census:Census" },
  { "Enrol", "nonce" },
  { "Enrolled", "nonce" },
  { "Bequest", "shard id cover:Cover" },
  { "Heir", "shard id agrees" },
  { "Arrivals", "sent tally:Tally answers question_bytes is_overloaded" },
  { "Yield", "id flow:flow" },
  { "Yielded", "id flow:flow floor:ballot" },
  { "Told", "flow:flow host" },
  { "Proof", "subject is_question" },
  { "GetWaits", "sent" },
  { "Waits", "asked waits:Wait* roll" },
  { "NamedData", "hold packet:packet name:DatagramName" },
  { "ForPlayer", "flow:flow packet:packet" },
  { "Probe", "asks" },
  { "Claimed", "id owner claims" },
  { "ProbeHeard", "nonce sender:endpoint" },
  { "Departed", "is_answer hosts:number*" },
  { "Way", "to is_answer loss" },
  { "Lost", "id tries flow:flow ack host" },
  { "Finding", "id tries is_proved isns:Isns" },
  { "GetPass", "has_kernel" },
  { "Pass", "pass is_fit heard_ports" },
  { "Reply", "pass packet:packet" },
  { "GetNetworks", "is_new" },
  { "Networks", "at bits:bytes" },
  { "LastHold", "hold is_doubted" },
  { "Settle", "id flow:flow host is_final" },
  { "Settled", "id host" },
  { "Reused", "id" },
  { "HalfOpen", "flow:flow route:Route is_so spread" },
  { "Outdated", "next channel" },
  { "Present", "is_answer reprieves" },
  { "LastClaim", "written read_to" },
  { "Plea", "sent roll:RollCall sites" },
  { "Reprieve", "asked roll:RollCall sites" },
  { "Parcel", "from to sequence urgent messages:messages" },
  { "Receipt", "flush is_answer" },
  { "GetSilentHosts", "" },
  { "SilentHost", "host trouble_ms" },
  { "Record", "id shard epoch entries:Listed*" },
  { "Recorded", "id" },
  { "GetStep", "" },
  { "Ready", "step" },
}
-- Numbers of these types are written against the last one of the same type.
local SERIES = { ballot = true, proposal = true, grant = true, vouch = true }
local STRUCTS = {
  Address = "id site endpoint:endpoint",
  Census = "at digest",
  Copy = "id shard epoch first last",
  Cover = "held_at hosts:number* doubted_s",
  DatagramName = "id at_ms",
  Exception = "node contact closed deaf weightless retired echoes relieved filtered",
  Isns = "known client server",
  LinkLosses = "has_doubts to_sites:number*",
  Listed = "flow:flow route:Route ballot:ballot has_isn isn has_server_isn server_isn finished any_isn earlier_isns:number* superseded lasts_s",
  Listing = "first last",
  NodeInfo = "id site address:endpoint wan_address:endpoint",
  Numbers = "known seq ack",
  Open = "id flow:flow isn persist named",
  Page = "id shard first last entries:Listed* cover:Cover",
  PortCounts = "low high",
  Route = "host hold",
  RollCall = "sites since",
  Seal = "lasts_s ballot:ballot",
  Seat = "holder since kind",
  ServiceVersions = "ready newest",
  SiteView = "contact doubted hears_us next_hop covers known settled deaf comes_round voting reaches tenures claims staffed whole",
  Tally = "of_liveness of_others missing",
  Wait = "host end waited_ms lease_turns",
  Votes = "id sure votes:Route* behind isns:Isns proposed_ms",
}
local NAMED_VALUES = { why = REFUSALS, contact = CONTACTS, sites = CONTACTS }

local proto = Proto("flowfabric", "flowfabric")
local malformed = ProtoExpert.new("flowfabric.malformed", "Malformed", expert.group.MALFORMED, expert.severity.ERROR)
proto.experts = { malformed }

local header = {
  version = ProtoField.uint8("flowfabric.header.version", "Version"),
  channel = ProtoField.uint8("flowfabric.header.channel", "Channel", base.DEC, CHANNELS),
  dscp = ProtoField.uint8("flowfabric.header.dscp", "DSCP"),
  ping = ProtoField.uint8("flowfabric.header.ping", "Ping"),
  pong = ProtoField.uint8("flowfabric.header.pong", "Pong"),
  length = ProtoField.uint16("flowfabric.header.length", "Length without padding"),
  salt = ProtoField.bytes("flowfabric.header.salt", "Salt of the sender's key"),
  site = ProtoField.uint8("flowfabric.header.site", "Sender's site"),
  to = ProtoField.uint32("flowfabric.header.to", "Receiver"),
  sequence = ProtoField.uint64("flowfabric.header.sequence", "Sequence number"),
  from = ProtoField.uint32("flowfabric.header.from", "Sender"),
  destination = ProtoField.uint16("flowfabric.header.destination", "Digest of the destination"),
  counter = ProtoField.uint64("flowfabric.header.counter", "Nonce counter"),
  endpoint = ProtoField.string("flowfabric.header.endpoint", "Sender's endpoint"),
  hold = ProtoField.uint32("flowfabric.header.hold", "Hold"),
  pass = ProtoField.uint32("flowfabric.header.pass", "Pass"),
  token = ProtoField.bytes("flowfabric.header.token", "Token"),
  round = ProtoField.uint16("flowfabric.header.round", "Round"),
  port = ProtoField.uint16("flowfabric.header.port", "Source port's number", base.DEC, nil, 0x3fff),
  is_counted = ProtoField.bool("flowfabric.header.is_counted", "Its sender has counted it", 16, nil, 0x4000),
  follows_sealed = ProtoField.bool("flowfabric.header.follows_sealed", "Follows a sealed datagram", 16, nil, 0x8000),
  tag = ProtoField.bytes("flowfabric.header.tag", "Tag"),
}
local HEADER_LAYOUT = { { "version", 1 }, { "channel", 1 }, { "site", 1 }, { "dscp", 1 }, { "to", 4 },
  { "sequence", 8 }, { "from", 4 }, { "destination", 2 }, { "counter", 6 }, { "ping", 1 }, { "pong", 1 },
  { "length", 2 }, { "salt", 12 } }
local ECHO_LAYOUT = { { "version", 1 }, { "channel", 1 }, { "site", 1 }, { "dscp", 1 }, { "to", 4 }, { "token", 8 } }
local REPLY_LAYOUT = { { "version", 1 }, { "channel", 1 }, { "site", 1 }, { "dscp", 1 }, { "to", 4 },
  { "from", 4 }, { "pass", 4 }, { "token", 8 } }
local TUNNEL_LAYOUT = { { "version", 1 }, { "channel", 1 }, { "site", 1 }, { "dscp", 1 }, { "from", 4 },
  { "hold", 4 }, { "token", 8 }, { "round", 2 }, { "port", 2 } }

-- Every number, endpoint and flow can be filtered on as flowfabric.NAME.
local fields = { message = ProtoField.string("flowfabric.message", "Message") }

local function compile(layout)
  local members = {}
  for name, kind, star in layout:gmatch("([%w_]+):?(%w*)(%*?)") do
    if kind == "" then kind = "number" end
    members[#members + 1] = { name = name, kind = kind, list = star == "*" }
    if kind == "number" or SERIES[kind] then
      fields[name] = fields[name] or ProtoField.uint64("flowfabric." .. name, name)
    elseif kind == "flow" or kind == "endpoint" then
      fields[name] = fields[name] or ProtoField.string("flowfabric." .. name, name)
    end
  end
  return members
end

for name, layout in pairs(STRUCTS) do STRUCTS[name] = compile(layout) end
for _, message in ipairs(MESSAGES) do message.members = compile(message[2]) end
local registered = {}
for _, group in ipairs({ header, fields }) do
  for _, field in pairs(group) do registered[#registered + 1] = field end
end
proto.fields = registered

-- Reads one datagram. A flow or a number of a series is written against the one before it, which the reader remembers.
local Reader = {}
Reader.__index = Reader

function Reader.new(tvb)
  return setmetatable({ tvb = tvb, at = 0, stop = tvb:len() - TAG_BYTES, last = {},
    last_service = "[::]:0", names = {}, packets = {} }, Reader)
end

function Reader:take(count)
  if count > self.stop - self.at then error("it ends too soon", 0) end
  self.at = self.at + count
  return self.tvb(self.at - count, count)
end

function Reader:since(start) return self.tvb(start, self.at - start) end

function Reader:number()
  local value = UInt64(0)
  for shift = 0, 63, 7 do
    local byte = self:take(1):uint()
    value = value:bor(UInt64(byte % 128):lshift(shift))
    if byte < 128 then return value end
  end
  error("a number is too long", 0)
end

-- Takes a length and so many bytes, and returns a reader of those that remembers nothing.
function Reader:part()
  local length = self:number():tonumber()
  self:take(length)
  return setmetatable({ tvb = self.tvb, at = self.at - length, stop = self.at, last = {},
    last_service = "[::]:0", names = self.names, packets = self.packets }, Reader)
end

function Reader:step(series)
  local folded = self:number()
  local change = folded:rshift(1)
  self.last[series] = (self.last[series] or UInt64(0)) + (folded:lower() % 2 == 1 and change:bnot() or change)
  return self.last[series]
end

-- Whether it is UDP, IPv6, and to the same service as the last flow.
function Reader:form()
  local form = self:number():lower()
  return form % 2 >= 1, form % 4 >= 2, form % 8 >= 4
end

function Reader:address_and_port(ipv6)
  local address = ipv6 and "[" .. tostring(self:take(16):ipv6()) .. "]" or tostring(self:take(4):ipv4())
  return address .. ":" .. self:take(2):uint()
end

function Reader:endpoint()
  local _, ipv6 = self:form()
  return self:address_and_port(ipv6)
end

function Reader:flow()
  local udp, ipv6, same_service = self:form()
  local client = self:address_and_port(ipv6)
  if not same_service then self.last_service = self:address_and_port(ipv6) end
  return (udp and "udp " or "tcp ") .. client .. " > " .. self.last_service
end

function Reader:show_value(tree, member)
  local start, name, kind = self.at, member.name, member.kind
  if STRUCTS[kind] then
    self:show_members(tree:add(self.tvb(start, 0), name), STRUCTS[kind], start)
  elseif kind == "messages" then
    self:part():show_messages(tree:add(self:since(start), name))
  elseif kind == "packet" or kind == "bytes" then
    local bytes = self:take(self:number():tonumber())
    tree:add(bytes, name .. ": " .. bytes:len() .. " bytes")
    if kind == "packet" then table.insert(self.packets, bytes) end
  else
    local value = SERIES[kind] and self:step(kind) or self[kind](self)
    local item = tree:add(fields[name], self:since(start), value)
    if NAMED_VALUES[name] then item:append_text(" (" .. (NAMED_VALUES[name][value:tonumber()] or "unknown") .. ")") end
  end
end

function Reader:show_members(tree, members, start)
  for _, member in ipairs(members) do
    for _ = 1, member.list and self:number():tonumber() or 1 do self:show_value(tree, member) end
  end
  tree:set_len(self.at - start)
end

function Reader:show_messages(tree)
  while self.at < self.stop do
    local start = self.at
    local number = self:number():tonumber()
    local message = MESSAGES[number + 1] or { "Unknown", members = {} }
    local reader = MESSAGES[number + 1] and self or self:part()
    table.insert(self.names, message[1])
    reader:show_members(tree:add(fields.message, self:since(start), message[1]), message.members, start)
  end
end

-- What a forwarder's kernel sends: see src/wire/tunnel.h.
function Reader:show_tunnelled(tree)
  self.stop = self.tvb:len()
  for _, part in ipairs(TUNNEL_LAYOUT) do tree:add(header[part[1]], self:take(part[2])) end
  tree:add(header.follows_sealed, self.tvb(self.at - 2, 2))
  tree:add(header.is_counted, self.tvb(self.at - 2, 2))
  table.insert(self.names, "Tunnelled")
  if self.at < self.stop then table.insert(self.packets, self:take(self.stop - self.at)) end
end

-- What a host sends to its exit: see src/wire/reply_tunnel.h.
function Reader:show_tunnelled_reply(tree)
  self.stop = self.tvb:len()
  for _, part in ipairs(REPLY_LAYOUT) do tree:add(header[part[1]], self:take(part[2])) end
  table.insert(self.names, "Tunnelled reply")
  if self.at < self.stop then table.insert(self.packets, self:take(self.stop - self.at)) end
end

-- A monitor's question to a host's kernel, or the answer: see src/wire/kernel_echo.h.
function Reader:show_kernel_echo(tree)
  self.stop = self.tvb:len()
  for _, part in ipairs(ECHO_LAYOUT) do tree:add(header[part[1]], self:take(part[2])) end
  table.insert(self.names, self.tvb(16, 2):uint() == 1 and "Kernel echo request" or "Kernel echo reply")
end

-- A host's test of its replies: see src/wire/reply_probe.h.
function Reader:show_probe(tree)
  self.stop = self.tvb:len()
  for at = 1, 5 do tree:add(header[TUNNEL_LAYOUT[at][1]], self:take(TUNNEL_LAYOUT[at][2])) end
  table.insert(self.names, "ReplyProbe")
end

function Reader:show_datagram(tree)
  if self.tvb(0, 1):uint() == 0xc0 + VERSION then return self:show_kernel_echo(tree) end
  if self.tvb(0, 1):uint() == 0x20 + VERSION then return self:show_tunnelled_reply(tree) end
  if self.tvb(0, 1):uint() == 0x40 + VERSION then return self:show_probe(tree) end
  if self.tvb(0, 1):uint() == 0x80 + VERSION then return self:show_tunnelled(tree) end
  if self.tvb(0, 1):uint() ~= VERSION then error("unknown version " .. self.tvb(0, 1):uint(), 0) end
  for _, part in ipairs(HEADER_LAYOUT) do tree:add(header[part[1]], self:take(part[2])) end
  local length = self.tvb(LENGTH_OFFSET, 2):uint()
  if length > self.tvb:len() then error("it ends too soon", 0) end
  self.stop = length - TAG_BYTES
  local endpoint = self:endpoint()
  tree:add(header.endpoint, self:since(HEADER_BYTES), endpoint)
  self:show_messages(tree)
  tree:add(header.tag, self.tvb(self.stop, TAG_BYTES))
end

local ip = Dissector.get("ip")  -- It passes IPv6 on.

local function dissect(tvb, pinfo, root)
  local tree = root:add(proto, tvb())
  local reader = Reader.new(tvb)
  local whole, problem = pcall(reader.show_datagram, reader, tree)
  if not whole then tree:add_proto_expert_info(malformed, "Malformed: " .. tostring(problem)) end

  -- A player's bad packet must not hide those after it.
  for _, bytes in ipairs(reader.packets) do pcall(ip.call, ip, bytes:tvb(), pinfo, root) end
  pinfo.cols.protocol = "flowfabric"
  local summary = table.concat(reader.names, ", ") .. (whole and "" or " [malformed]")
  if #reader.packets > 0 then
    pinfo.cols.info:prepend(summary .. ": ")
  else
    pinfo.cols.info = summary
  end
end

function proto.dissector(tvb, pinfo, root)
  dissect(tvb, pinfo, root)
  return tvb:len()
end

-- Takes the place of a tree, to try a datagram without showing it.
local nowhere = {}
setmetatable(nowhere, { __index = function() return function() return nowhere end end })

proto:register_heuristic("udp", function(tvb, pinfo, root)
  if tvb:len() <= HEADER_BYTES + TAG_BYTES or not CHANNELS[tvb(1, 1):uint()] then return false end
  if not pcall(Reader.show_datagram, Reader.new(tvb), nowhere) then return false end
  dissect(tvb, pinfo, root)
  return true
end)
DissectorTable.get("udp.port"):add(7000, proto)
