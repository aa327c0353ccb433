# A lazy enumerator, a pool of connections in a queue, and a fan-out in slices between two calls.
require "net/http"

$stdout.sync = true

class Clinic
  LINES = Queue.new

  def ask(path, patient)
    finish = Process.clock_gettime(Process::CLOCK_MONOTONIC) + rand * 2e-4
    nil while Process.clock_gettime(Process::CLOCK_MONOTONIC) < finish
    mark = format("mk%016x", rand(1 << 64))
    $stdout.write("call #{patient} #{mark}\n")
    line = begin
      LINES.pop(true)
    rescue ThreadError
      Net::HTTP.start("198.18.0.3", 9000, keep_alive_timeout: 99)
    end
    line.get("/#{path}", "X-Mark" => mark).body.tap { LINES << line }
  end

  def pages(patient)
    Enumerator.new { |pages| rand(1..40).times { pages << ask("items", patient) } }
  end

  def visit(shape, patient)
    return pages(patient).lazy.map(&:size).sum if shape == "/loop"

    ask("users", patient)
    case shape
    when "/chain" then Thread.new(patient) { |own| ask("orders", own) }.value
    when "/wait" then Thread.new { sleep(rand(0.05..0.15)) }.join
    else (1..20).each_slice(10).flat_map { |slice| slice.map { Thread.new { ask("items", patient) } }.map(&:value) }
    end
    ask("prices", patient)
  end

  def call(env)
    visit(env["PATH_INFO"], env["HTTP_X_MARK"])
    [200, { "Content-Length" => "2" }, ["ok"]]
  end
end

run Clinic.new
