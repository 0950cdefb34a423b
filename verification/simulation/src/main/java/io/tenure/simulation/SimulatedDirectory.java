package io.tenure.simulation;

import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A directory in memory that tracks which of its entries are durable. */
public final class SimulatedDirectory implements Directory {
  private final SimulatedDisk disk;
  private final SplittableRandom random;
  private final Map<String, Inode> durableEntries = new TreeMap<>();
  private final List<EntryChange> unsyncedChanges = new ArrayList<>();
  private Map<String, Inode> visibleEntries = new TreeMap<>();

  /** The values of {@code visibleEntries}, whose sizes add up to {@code usedBytes}. */
  private final Set<Inode> visibleInodes = new HashSet<>();

  private long usedBytes;

  /** A creation (no source), a deletion (no target) or a rename. */
  private record EntryChange(
      Inode inode,
      @Nullable String source,
      @Nullable String target,
      @Nullable Inode replacedInode) {
    /** Returns false if this change depends on an earlier one that {@code entries} lacks. */
    boolean isApplicable(Map<String, Inode> entries) {
      return (source == null || inode.equals(entries.get(source)))
          && (target == null || Objects.equals(entries.get(target), replacedInode));
    }

    void applyTo(Map<String, Inode> entries) {
      if (source != null) {
        entries.remove(source);
      }
      if (target != null) {
        entries.put(target, inode);
      }
    }
  }

  SimulatedDirectory(SimulatedDisk disk, SplittableRandom random) {
    this.disk = disk;
    this.random = random;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(visibleEntries.keySet());
  }

  @Override
  public DiskFile openFile(String name) {
    Inode inode = visibleEntries.get(name);
    if (inode == null) {
      inode = new Inode();
      submitChange(new EntryChange(inode, null, name, null));
    }
    return new SimulatedFile(disk, this, inode);
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    Inode inode = visibleEntries.get(source);
    if (inode == null) {
      throw new NoSuchFileException(source);
    }
    submitChange(new EntryChange(inode, source, target, visibleEntries.get(target)));
  }

  @Override
  public void deleteFile(String name) {
    Inode inode = visibleEntries.get(name);
    if (inode != null) {
      submitChange(new EntryChange(inode, name, null, null));
    }
  }

  @Override
  public void sync() throws IOException {
    disk.submitSync(
        () -> {
          unsyncedChanges.forEach(change -> change.applyTo(durableEntries));
          unsyncedChanges.clear();
        });
  }

  @Override
  public long getFreeBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public long getTotalBytes() {
    return disk.getTotalBytes();
  }

  /**
   * Inverts one random bit of the byte at {@code offset} of file {@code name}, on the medium and in
   * the page cache.
   */
  public void flipBit(String name, long offset) {
    Objects.requireNonNull(visibleEntries.get(name), name)
        .flipBit(Math.toIntExact(offset), random.nextInt(Byte.SIZE));
  }

  /** Inverts one random bit of a random file, and returns false if no file has content. */
  public boolean flipRandomBit() {
    List<Inode> inodes =
        visibleEntries.values().stream().filter(inode -> inode.getView().getSize() > 0).toList();
    if (inodes.isEmpty()) {
      return false;
    }
    Inode inode = inodes.get(random.nextInt(inodes.size()));
    inode.flipBit(random.nextInt(inode.getView().getSize()), random.nextInt(Byte.SIZE));
    return true;
  }

  /** Returns each file's content by name, as a kill of all processes would leave it. */
  public Map<String, byte[]> copyFiles() {
    Map<String, byte[]> files = new TreeMap<>();
    getCachedEntries()
        .forEach((name, inode) -> files.put(name, inode.copyCachedContent().toByteArray()));
    return files;
  }

  /** Durably replaces the whole content by {@code files}. No process may be using the directory. */
  public void restoreFiles(Map<String, byte[]> files) {
    unsyncedChanges.clear();
    durableEntries.clear();
    files.forEach((name, content) -> durableEntries.put(name, new Inode(content)));
    visibleEntries = getCachedEntries();
    recountUsedBytes();
  }

  /** Durably deletes every file. No process may be using the directory. */
  public void wipe() {
    restoreFiles(Map.of());
  }

  long getUsedBytes() {
    return usedBytes;
  }

  void updateView(Inode inode, Inode.Change change) {
    int previousSize = inode.getView().getSize();
    change.applyTo(inode.getView());
    if (visibleInodes.contains(inode)) {
      usedBytes += inode.getView().getSize() - previousSize;
    }
  }

  /** Makes the page cache's state the visible one. */
  void resetView() {
    visibleEntries = getCachedEntries();
    visibleEntries.values().forEach(Inode::resetView);
    recountUsedBytes();
  }

  void losePower() {
    BooleanSupplier survival = drawSurvivalPolicy();
    for (EntryChange change : unsyncedChanges) {
      if (survival.getAsBoolean() && change.isApplicable(durableEntries)) {
        change.applyTo(durableEntries);
      }
    }
    unsyncedChanges.clear();
    durableEntries
        .values()
        .forEach(inode -> inode.losePower(drawSurvivalPolicy(), random.nextBoolean()));
    resetView();
  }

  /**
   * Returns a source of decisions that keeps no unsynced change, all of them, a prefix or a random
   * subset.
   */
  private BooleanSupplier drawSurvivalPolicy() {
    double probability = random.nextDouble();
    int[] remainingCount = {random.nextInt(1 << random.nextInt(1, 8))};
    return switch (random.nextInt(5)) {
      case 0 -> () -> false;
      case 1 -> () -> true;
      case 2 -> () -> remainingCount[0]-- > 0;
      default -> () -> random.nextDouble() < probability;
    };
  }

  private Map<String, Inode> getCachedEntries() {
    Map<String, Inode> entries = new TreeMap<>(durableEntries);
    unsyncedChanges.forEach(change -> change.applyTo(entries));
    return entries;
  }

  private void submitChange(EntryChange change) {
    disk.submitChange(() -> updateEntries(change), () -> unsyncedChanges.add(change));
  }

  private void updateEntries(EntryChange change) {
    change.applyTo(visibleEntries);
    if (change.replacedInode() != null) {
      removeVisibleInode(change.replacedInode());
    }
    if (change.target() == null) {
      removeVisibleInode(change.inode());
    } else {
      addVisibleInode(change.inode());
    }
  }

  private void recountUsedBytes() {
    visibleInodes.clear();
    usedBytes = 0;
    visibleEntries.values().forEach(this::addVisibleInode);
  }

  private void addVisibleInode(Inode inode) {
    if (visibleInodes.add(inode)) {
      usedBytes += inode.getView().getSize();
    }
  }

  private void removeVisibleInode(Inode inode) {
    if (visibleInodes.remove(inode)) {
      usedBytes -= inode.getView().getSize();
    }
  }
}
