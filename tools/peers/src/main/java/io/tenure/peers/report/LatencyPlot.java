package io.tenure.peers.report;

import io.tenure.bench.measure.Metric;
import io.tenure.bench.report.RunSummary;
import io.tenure.peers.BenchmarkCase;
import java.awt.BasicStroke;
import java.awt.Color;
import java.io.IOException;
import java.nio.file.Path;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jfree.chart.ChartUtils;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.LogAxis;
import org.jfree.chart.axis.NumberTickUnit;
import org.jfree.chart.plot.ValueMarker;
import org.jfree.chart.plot.XYPlot;
import org.jfree.chart.renderer.xy.XYLineAndShapeRenderer;
import org.jfree.data.Range;
import org.jfree.data.xy.XYSeries;
import org.jfree.data.xy.XYSeriesCollection;

/** Plots put p99 against throughput, with a point for every run of the mixed-p99 case. */
public final class LatencyPlot {
  private static final List<Color> COLORS =
      List.of(
          new Color(0x0072B2),
          new Color(0x009E73),
          new Color(0xD55E00),
          new Color(0xCC79A7),
          new Color(0x555555));

  private LatencyPlot() {}

  /** Writes a PNG file, unless there is no such run. */
  public static void writePlot(List<Measurement> measurements, Path file) throws IOException {
    Map<String, XYSeries> seriesBySystem = new TreeMap<>();
    for (Measurement run : measurements) {
      RunSummary.MetricSummary puts = run.summary().metrics().get(Metric.PUT.getLabel());
      if (run.benchmarkCase() == BenchmarkCase.MIXED_P99
          && puts != null
          && puts.p99Ms() != null
          && run.summary().opsPerSecond() > 0) {
        seriesBySystem
            .computeIfAbsent(run.system(), XYSeries::new)
            .add((double) run.summary().opsPerSecond(), puts.p99Ms());
      }
    }
    if (seriesBySystem.isEmpty()) {
      return;
    }
    XYSeriesCollection dataset = new XYSeriesCollection();
    XYLineAndShapeRenderer renderer = new XYLineAndShapeRenderer(false, true);
    for (XYSeries series : seriesBySystem.values()) {
      renderer.setSeriesPaint(dataset.getSeriesCount(), COLORS.get(dataset.getSeriesCount()));
      dataset.addSeries(series);
    }
    XYPlot plot =
        new XYPlot(
            dataset,
            createAxis("Operations/s", dataset.getDomainBounds(false)),
            createAxis("Put p99 (ms)", dataset.getRangeBounds(false)),
            renderer);
    plot.setDomainMinorGridlinesVisible(true);
    plot.setDomainMinorGridlinePaint(Color.LIGHT_GRAY);
    plot.addRangeMarker(new ValueMarker(10, Color.BLACK, new BasicStroke(1)));
    JFreeChart chart = new JFreeChart("70% get, 30% put, open loop", plot);
    chart.setBackgroundPaint(Color.WHITE);
    ChartUtils.saveChartAsPNG(file.toFile(), chart, 900, 540);
  }

  private static LogAxis createAxis(String label, Range dataRange) {
    LogAxis axis = new LogAxis(label);
    axis.setNumberFormatOverride(NumberFormat.getNumberInstance(Locale.US));
    axis.setTickUnit(new NumberTickUnit(1, NumberFormat.getNumberInstance(Locale.US), 9));
    axis.setRange(
        Math.pow(10, Math.floor(Math.log10(dataRange.getLowerBound()))) * 0.9,
        Math.pow(10, Math.ceil(Math.log10(dataRange.getUpperBound()))) * 1.3);
    return axis;
  }
}
