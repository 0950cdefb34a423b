package io.tenure.http.server;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param path a path with at most one {@code {parameter}}, which may contain slashes
 * @param handler runs on a virtual thread, and either sends a response or throws
 */
public record Route(
    String method,
    String path,
    Access access,
    List<String> queryNames,
    Consumer<Exchange> handler) {
  /** Who may call a route in a cluster with security. */
  public enum Access {
    OPEN,
    AUTHENTICATED,
    METRICS,
    ADMIN
  }

  /** Creates a route for every authenticated principal. */
  public static Route create(
      String method, String path, Consumer<Exchange> handler, String... queryNames) {
    return new Route(method, path, Access.AUTHENTICATED, List.of(queryNames), handler);
  }

  public Route withAccess(Access newAccess) {
    return new Route(method, path, newAccess, queryNames, handler);
  }

  /**
   * Returns the parameter's text, which is empty without one, or null if {@code requestPath} does
   * not match.
   */
  public @Nullable String matchPath(String requestPath) {
    int prefixLength = path.indexOf('{');
    if (prefixLength < 0) {
      return path.equals(requestPath) ? "" : null;
    }
    String suffix = path.substring(path.indexOf('}') + 1);
    int endIndex = requestPath.length() - suffix.length();
    return endIndex >= prefixLength
            && requestPath.regionMatches(0, path, 0, prefixLength)
            && requestPath.endsWith(suffix)
        ? requestPath.substring(prefixLength, endIndex)
        : null;
  }
}
