package io.tenure.server.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tenure.runtime.Sha256;
import io.tenure.yaml.StrictYaml;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The content of {@code access.yaml}. {@link AccessPolicy} validates its values. */
public final class AccessFile {
  private static final String HEADER =
      "# Roles and principals. The 'tenure security' commands rewrite this file without"
          + " comments.\n";

  /**
   * Hexadecimal serial numbers. They come first, so that a truncated file grants no more than the
   * whole.
   */
  public Set<String> revokedCertificates = new TreeSet<>();

  /** The sha256 of each revoked token. Nodes pass them on to those with an older file. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  public Set<String> revokedTokens = new TreeSet<>();

  public Map<String, RoleEntry> roles = new LinkedHashMap<>();
  public Map<String, PrincipalEntry> principals = new LinkedHashMap<>();

  /** The prefixes of each permission, and the names of consumers. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static final class RoleEntry {
    public boolean admin;
    public boolean metrics;
    public List<String> read = new ArrayList<>();
    public List<String> write = new ArrayList<>();
    public List<String> lock = new ArrayList<>();
    public List<String> feed = new ArrayList<>();
    public List<String> consumers = new ArrayList<>();
  }

  /**
   * A client. Any valid client certificate with its name identifies it, and so does each of its
   * tokens.
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  public static final class PrincipalEntry {
    public List<String> roles = new ArrayList<>();
    public List<TokenEntry> tokens = new ArrayList<>();

    /** The serial numbers to revoke along with this principal. */
    public List<String> issuedCertificates = new ArrayList<>();
  }

  /** A token's hash, and its expiry as an ISO 8601 instant. */
  public record TokenEntry(String sha256, String expires) {
    /** Also accepts a space for the T, and an offset without a colon. */
    Instant parseExpiry() {
      return Instant.parse(
          expires.replace(' ', 'T').replaceFirst("([+-]\\d\\d)(\\d\\d)$", "$1:$2"));
    }
  }

  /** Parses the {@code content} of {@code file}, or throws {@link IllegalArgumentException}. */
  public static AccessFile parse(Path file, byte[] content) {
    String source = file + " is invalid";
    try {
      AccessFile access = StrictYaml.parseYaml(source, content, AccessFile.class);
      if (access == null) {
        throw new IllegalArgumentException(source + ": it is empty");
      }
      return access;
    } catch (IllegalArgumentException exception) {
      throw redactTokens(exception);
    }
  }

  /** Returns the hash by which servers report {@code content}: 12 digits of its SHA-256. */
  public static String computeHash(byte[] content) {
    return HexFormat.of().formatHex(Sha256.createDigest().digest(content), 0, 6);
  }

  /** An error quotes the file, into which a token may have been pasted by mistake. */
  static IllegalArgumentException redactTokens(IllegalArgumentException exception) {
    return new IllegalArgumentException(
        String.valueOf(exception.getMessage())
            .replace('\n', ' ')
            .replaceAll(AccessTokens.PREFIX + "[\\w-]{20,}", "<token>"));
  }

  /** Removes the tokens that expired before {@code now}. Their expiries must be valid. */
  public void removeExpiredTokens(Instant now) {
    for (PrincipalEntry principal : principals.values()) {
      principal.tokens.removeIf(token -> now.isAfter(token.parseExpiry()));
    }
  }

  public byte[] toBytes() throws IOException {
    return (HEADER + StrictYaml.formatYaml(this)).getBytes(StandardCharsets.UTF_8);
  }
}
