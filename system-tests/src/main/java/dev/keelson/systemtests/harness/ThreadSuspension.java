package dev.keelson.systemtests.harness;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Makes single threads of a node hang until it is closed, as a debugger does. The node's other
 * threads run on, and send its heartbeats.
 */
public final class ThreadSuspension implements AutoCloseable {
  /** The value of {@code JDK_JAVA_OPTIONS} with which the node must have started. */
  public static final String JVM_OPTION =
      "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0";

  private final VirtualMachine process;

  /** Attaches to a running node. */
  public ThreadSuspension(ProcessCluster cluster, String nodeId) throws IOException {
    long processId =
        cluster
            .getLocalCluster()
            .getProcess(nodeId)
            .findProcess()
            .orElseThrow(() -> new IOException("Node %s is not running".formatted(nodeId)))
            .pid();
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(candidate -> candidate.name().equals("com.sun.jdi.ProcessAttach"))
            .findFirst()
            .orElseThrow();
    Map<String, Connector.Argument> arguments = connector.defaultArguments();
    Objects.requireNonNull(arguments.get("pid")).setValue(Long.toString(processId));
    try {
      process = connector.attach(arguments);
    } catch (IllegalConnectorArgumentsException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the threads whose names match {@code namePattern}. Any of them may be suspended. */
  public List<ThreadReference> listThreads(String namePattern) {
    return process.allThreads().stream()
        .filter(thread -> thread.name().matches(namePattern))
        .toList();
  }

  /** Resumes all threads. */
  @Override
  public void close() {
    try {
      process.dispose();
    } catch (VMDisconnectedException _) {
      // The node has exited.
    }
  }
}
