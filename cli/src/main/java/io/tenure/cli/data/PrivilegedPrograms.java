package io.tenure.cli.data;

import io.tenure.cli.common.ByteStrings;
import io.tenure.cli.common.Libc;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Under an unprivileged tracer, the kernel ignores a program's set-user-ID bit, set-group-ID bit
 * and file capabilities. Only a second {@code execve}, without the tracer, grants them. Each method
 * takes the {@code /proc} directory of a tracee that is stopped at its exec event.
 */
final class PrivilegedPrograms {
  private static final int S_ISUID = 04000;
  private static final int S_ISGID = 02000;

  /** Code for a program's entry point, where the stack has argc, argv and envp. */
  private static final Map<String, String> EXECVE_CODE_BY_ARCHITECTURE =
      Map.of(
          "amd64",
          "488d3d1c000000" // lea rdi, [the path that follows this code]
              + "58" // pop rax
              + "4889e6" // mov rsi, rsp
              + "488d54c608" // lea rdx, [rsi + 8 * rax + 8]
              + "b83b0000000f05" // execve(rdi, rsi, rdx)
              + "bf7e000000b8e70000000f05", // exit_group(126)
          "aarch64",
          "40010010" // adr x0, [the path that follows this code]
              + "e30340f9" // ldr x3, [sp]
              + "e1230091" // add x1, sp, 8
              + "220c038b42200091" // add x2, x1, x3, lsl 3; add x2, x2, 8
              + "a81b80d2010000d4" // execve(x0, x1, x2)
              + "c00f80d2c80b80d2010000d4"); // exit_group(126)

  private PrivilegedPrograms() {}

  /** Returns whether the program of {@code process} would have more privileges without a tracer. */
  static boolean hasLostPrivileges(Path process) throws IOException {
    Path program = process.resolve("exe");
    int mode = (int) Files.getAttribute(program, "unix:mode");
    boolean hasCapabilities = Libc.hasExtendedAttribute(program, "security.capability");
    if ((mode & (S_ISUID | S_ISGID)) == 0 && !hasCapabilities) {
      return false;
    }
    List<String> status = readStatus(process);
    return !status.contains("NoNewPrivs:\t1")
        && (((mode & S_ISUID) != 0 && !runsAsOwner(status, "Uid:", program, "unix:uid"))
            || ((mode & S_ISGID) != 0 && !runsAsOwner(status, "Gid:", program, "unix:gid"))
            || (hasCapabilities && status.contains("CapPrm:\t0000000000000000")));
  }

  /**
   * Makes {@code process} execute its program again when it resumes, with the same arguments and
   * environment. None of the program's instructions has run yet.
   */
  static void prepareSecondExec(Path process) throws IOException {
    String architecture = System.getProperty("os.arch");
    String hexCode = EXECVE_CODE_BY_ARCHITECTURE.get(architecture);
    if (hexCode == null) {
      throw new IOException("os.arch %s is not supported".formatted(architecture));
    }
    byte[] code = HexFormat.of().parseHex(hexCode);
    Path program = process.resolve("exe");
    Path programPath = Files.readSymbolicLink(program);
    if (!Files.isSameFile(program, Path.of(process + "/root" + programPath))) {
      throw new IOException("%s is another file for the process".formatted(programPath));
    }
    List<String> registers =
        List.of(Files.readString(process.resolve("syscall")).strip().split(" ", -1));
    long stackPointer = Long.decode(registers.get(registers.size() - 2));
    long entryAddress = Long.decode(registers.getLast());
    if (stackPointer < 1L << 32) {
      throw new IOException("%s is a 32-bit program".formatted(programPath));
    }
    byte[] pathBytes =
        ByteStrings.encodeText(programPath + "\0").getBytes(StandardCharsets.ISO_8859_1);
    try (RandomAccessFile memory = new RandomAccessFile(process.resolve("mem").toFile(), "rw")) {
      memory.seek(entryAddress);
      memory.write(
          ByteBuffer.allocate(code.length + pathBytes.length).put(code).put(pathBytes).array());
    }
  }

  /** Returns whether {@code process} exists, and has the user and group ids of this process. */
  static boolean hasOwnIds(Path process) {
    try {
      return readStatus(Path.of("/proc/self")).stream()
          .filter(line -> line.startsWith("Uid:") || line.startsWith("Gid:"))
          .allMatch(readStatus(process)::contains);
    } catch (IOException _) {
      return false;
    }
  }

  private static List<String> readStatus(Path process) throws IOException {
    return Files.readAllLines(process.resolve("status"), StandardCharsets.ISO_8859_1);
  }

  private static boolean runsAsOwner(
      List<String> status, String field, Path program, String attribute) throws IOException {
    String owner = Integer.toUnsignedString((int) Files.getAttribute(program, attribute));
    return status.stream()
        .anyMatch(line -> line.startsWith(field) && line.split("\t", -1)[2].equals(owner));
  }
}
