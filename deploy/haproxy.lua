-- Gives HAProxy the converter `lua.edkv_zone`: from a key or a hash tag to the zone that now leads its slot.
--
--     global
--         setenv EDKV_HTTP 10.0.1.5:7200,10.0.2.5:7200,10.0.3.5:7200    # the `http` address of a node in each zone
--         lua-load /etc/haproxy/haproxy.lua
--
-- The converter gives an empty string if no node names a leader. See docs/guide/zones.md.

local POLL_MS = 200
local TIMEOUT_MS = 1000

-- For each node that answers, the rows of its `/zones`, in the order of their slots.
local maps = {}

local function parse(page)
    local rows = {}
    for first, last, zone, epoch in page:gmatch("(%d+) (%d+) (%S+) (%d+)\n") do
        rows[#rows + 1] = { first = tonumber(first), last = tonumber(last), zone = zone, epoch = tonumber(epoch) }
    end
    return rows
end

-- Each node has a task of its own, so that a silent node delays no other.
local function follow(address)
    local last_page
    while true do
        local reply = core.httpclient():get({ url = "http://" .. address .. "/zones", timeout = TIMEOUT_MS })
        local page = reply and reply.status == 200 and reply.body or ""
        if page ~= last_page then
            maps[address], last_page = parse(page), page
        end
        core.msleep(POLL_MS)
    end
end

-- As in Redis Cluster: CRC-16/XMODEM of the hash tag, or else of the whole key.
local function slot_of(key)
    local hashed, crc = key:match("^[^{]*{([^}]+)}") or key, 0
    for place = 1, #hashed do
        crc = crc ~ (hashed:byte(place) << 8)
        for _ = 1, 8 do
            crc = ((crc << 1) ~ (crc & 0x8000 ~= 0 and 0x1021 or 0)) & 0xffff
        end
    end
    return crc % 16384
end

local function row_of(rows, slot)
    local low, high = 1, #rows
    while low <= high do
        local middle = (low + high) // 2
        if slot < rows[middle].first then
            high = middle - 1
        elseif slot > rows[middle].last then
            low = middle + 1
        else
            return rows[middle]
        end
    end
end

-- A node that is cut off may name an old leader, so the latest epoch wins.
core.register_converters("edkv_zone", function(key)
    local slot, latest = slot_of(key), { zone = "", epoch = -1 }
    for _, rows in pairs(maps) do
        local row = row_of(rows, slot)
        if row and row.epoch > latest.epoch then
            latest = row
        end
    end
    return latest.zone
end)

for address in assert(os.getenv("EDKV_HTTP"), "set EDKV_HTTP to the nodes' http addresses"):gmatch("[^,%s]+") do
    maps[address] = {}
    core.register_task(function() follow(address) end)
end
