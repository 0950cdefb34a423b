package io.tenure.http.server;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.NetUtil;
import java.util.Collection;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** Keeps a web page of another origin from using a browser's network position or credentials. */
final class BrowserGuard {
  private final Set<String> allowedHosts = new HashSet<>(Set.of("localhost"));
  private final boolean tls;

  BrowserGuard(Collection<String> hosts, boolean tls) {
    hosts.forEach(host -> allowedHosts.add(host.toLowerCase(Locale.ROOT)));
    this.tls = tls;
  }

  void checkRequest(HttpRequest request) {
    HttpHeaders headers = request.headers();
    String authority = headers.get("Host", "localhost").toLowerCase(Locale.ROOT);
    checkHost(authority);
    String origin = headers.get("Origin");
    if (origin != null
        && !origin.equals("https://" + authority)
        && (tls || !origin.equals("http://" + authority))) {
      throw new ApiException(
          ApiError.CROSS_ORIGIN, "Origin '%.100s' is not this server".formatted(origin));
    }
    String site = headers.get("Sec-Fetch-Site", "none");
    if (!site.equals("none") && !site.equals("same-origin") && !isLinkToStatusPage(request)) {
      throw new ApiException(
          ApiError.CROSS_ORIGIN,
          "Sec-Fetch-Site is '%.100s'; expected same-origin".formatted(site));
    }
    // No browser sends this content type, a PUT or a DELETE to another origin without a preflight
    // request, which always fails.
    if (request.method().equals(HttpMethod.POST)
        && !String.valueOf(HttpUtil.getMimeType(request))
            .strip()
            .equalsIgnoreCase("application/json")) {
      throw new ApiException(
          ApiError.UNSUPPORTED_MEDIA_TYPE,
          "Content-Type is '%.100s'; every POST needs application/json"
              .formatted(headers.get("Content-Type", "")));
    }
  }

  /**
   * DNS rebinding needs a host name that the attacker controls, for which no TLS certificate of
   * this server is valid.
   */
  private void checkHost(String authority) {
    int portIndex = authority.lastIndexOf(':');
    String host =
        portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority;
    if (!tls
        && !allowedHosts.contains(host)
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)) {
      throw new ApiException(
          ApiError.CROSS_ORIGIN,
          "Host '%.100s' is not a name of this server; use its IP address, or start it with --http-allowed-host"
              .formatted(host));
    }
  }

  /** The page ignores a query, which portals and chat programs append to links. */
  static boolean isForStatusPage(HttpRequest request) {
    return request.method().equals(HttpMethod.GET)
        && (request.uri().equals("/") || request.uri().startsWith("/?"));
  }

  private static boolean isLinkToStatusPage(HttpRequest request) {
    return isForStatusPage(request)
        && request.headers().contains("Sec-Fetch-Dest", "document", true);
  }
}
