# Other idioms than those of storefront.ru: a middleware with a time limit, threads that start threads, and a queue as a latch.
require "net/http"
require "timeout"

$stdout.sync = true

class Trips
  LINES = []
  LOCK = Mutex.new

  def initialize(request)
    @request = request
  end

  def fetch(path)
    finish = Process.clock_gettime(Process::CLOCK_MONOTONIC) + rand * 2e-4
    nil while Process.clock_gettime(Process::CLOCK_MONOTONIC) < finish
    mark = format("mk%016x", rand(1 << 64))
    $stdout.write("call #{@request} #{mark}\n")
    line = LOCK.synchronize { LINES.pop } || Net::HTTP.start("198.18.0.3", 9000, keep_alive_timeout: 99)
    line.request(Net::HTTP::Get.new("/#{path}", "X-Mark" => mark))
    LOCK.synchronize { LINES.push(line) }
  end

  def chain = %w[users orders prices].each { |path| Thread.start { fetch(path) }.join }
  def loop = Thread.new { rand(1..40).times { fetch("items") } }.value
  def fan = Array.new(4) { Thread.new { Array.new(5) { Thread.new { fetch("items") } }.each(&:join) } }.each(&:join)
  def joins = (1..20).map { Thread.fork { fetch("items") } }.reverse_each(&:join)

  def wait
    fetch("users")
    sleep(rand(0.05..0.15))
    fetch("orders")
  end

  def latch
    done = Queue.new
    20.times { Thread.new { done << fetch("stock") } }
    20.times { done.pop }
  end
end

TimeLimit = Struct.new(:app) do
  def call(env) = Timeout.timeout(99) { app.call(env) }
end

if ENV["CHURN"]
  Thread.new do
    loop do
      50.times { Class.new(Trips).new(nil) && sleep(0.002) }
      GC.compact
      $stdout.write("churned\n")
    end
  end
end

use TimeLimit
%w[chain loop wait fan joins latch].each do |shape|
  map("/#{shape}") { run ->(env) { Trips.new(env["HTTP_X_MARK"]).send(shape) && [200, { "Content-Length" => "2" }, ["ok"]] } }
end
