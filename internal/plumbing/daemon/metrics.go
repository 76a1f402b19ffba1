package daemon

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Factory makes metrics for a package that must not link Prometheus.
type Factory struct{ factory promauto.Factory }

// Unlabelled returns a Factory that adds no label.
func Unlabelled(registry prometheus.Registerer) Factory { return Factory{promauto.With(registry)} }

// Labelled returns a Factory whose metrics all have one label.
func Labelled(registry prometheus.Registerer, label, value string) Factory {
	return Factory{promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{label: value}, registry))}
}

// Gauge registers a gauge.
func (f Factory) Gauge(name, help string) (set func(float64)) {
	return f.factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help}).Set
}

// GaugeFunc registers a gauge that is read when it is scraped.
func (f Factory) GaugeFunc(name, help string, read func() float64) {
	f.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
}

// Counter registers a counter with further labels.
func (f Factory) Counter(name, help string, by ...string) (add func(float64, ...string)) {
	counter := f.factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, by)
	return func(amount float64, labels ...string) { counter.WithLabelValues(labels...).Add(amount) }
}
