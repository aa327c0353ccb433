import java.io.IOException;
import java.util.concurrent.Callable;

/** With CHURN set, a service's calls pass through classes that are loaded and unloaded all the time. */
public class Churn extends ClassLoader {
    public static class Step implements Callable<Integer> {
        final Callable<Integer> next;

        public Step(Callable<Integer> next) {
            this.next = next;
        }

        public Integer call() throws Exception {
            return next.call();
        }
    }

    static volatile Class<?> latest;

    static void startIfAsked() throws IOException {
        if (System.getenv("CHURN") == null) {
            return;
        }
        var code = Churn.class.getResourceAsStream("Churn$Step.class").readAllBytes();
        new Thread(() -> {
            while (true) {
                for (int count = 0; count < 50; count++) {
                    latest = new Churn().defineClass("Churn$Step", code, 0, code.length);
                    java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);
                }
                System.gc();
                System.out.print("churned\n");
            }
        }).start();
    }

    /** The result holds `next`, so that a walk through the heap meets the new class. */
    static Object wrap(Callable<Integer> next) {
        try {
            return latest == null ? next : latest.getConstructors()[0].newInstance(next);
        } catch (ReflectiveOperationException failure) {
            throw new IllegalStateException(failure);
        }
    }
}
