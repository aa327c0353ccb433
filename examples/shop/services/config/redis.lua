-- Fills Redis. Each kind of id has a range of its own.
local function product()
  return tostring(100000 + math.random(20000))
end

for number = 1, 20000 do
  local user, cart = tostring(500000 + number * 7919 % 20011), {}
  for line = 1, math.random(3) do
    cart[line] = product()
  end
  redis.call("SET", "session:" .. (299999 + number), cjson.encode({ user = user }))
  redis.call("SET", "cart:" .. user, cjson.encode(cart))
  redis.call("SET", "price:" .. (100000 + number), math.random(999))
  redis.call("SET", "index:" .. (100000 + number), cjson.encode({ product(), product() }))
  if number % 4 == 0 then
    redis.call("SET", "discount:" .. user, 50)
  end
end
redis.call("MSET", "flags", '{"reviews":true}', "banner", '"Free shipping"')
