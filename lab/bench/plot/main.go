// Command plot draws charts from the results of runs. It is apart from trestle-lab to keep fonts out of that.
//
//	plot latency REPORT.json OUT.svg     each second's p99 over a run, with its faults marked
//	plot load POINTS.csv OUT.svg         p99 against load, from rows of: series, transfers a second, p99
package main

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"image/color"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/run"
)

const promiseSeconds = 30

var grey = color.Gray{Y: 130}

func main() {
	if err := drawFigure(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
}

func drawFigure(args []string) error {
	figures := map[string]func(*plot.Plot, []byte) error{"latency": latency, "load": load}
	if len(args) != 3 || figures[args[0]] == nil {
		return errors.New("usage: plot latency|load INPUT OUT.svg")
	}
	input, err := os.ReadFile(args[1])
	if err != nil {
		return err
	}

	p := plot.New()
	p.Y.Label.Text, p.Y.Min, p.Y.Max = "p99 from finality, seconds", 0, promiseSeconds+2
	promise := plotter.NewFunction(func(float64) float64 { return promiseSeconds })
	promise.Color, promise.Dashes = grey, plotutil.Dashes(1)
	p.Add(promise)
	if err := figures[args[0]](p, input); err != nil {
		return fmt.Errorf("%s: %w", args[1], err)
	}
	p.Legend.Add("the promise", promise)
	p.X.Max += (p.X.Max - p.X.Min) / 5 // room for the legend
	return p.Save(24*vg.Centimeter, 10*vg.Centimeter, args[2])
}

func latency(p *plot.Plot, input []byte) error {
	var report run.Report
	if err := json.Unmarshal(input, &report); err != nil {
		return err
	}
	p.Title.Text, p.X.Label.Text = report.Name, "when the transfer became final, seconds into the run"
	for i, series := range [][]checker.Point{report.Mint.Series, report.Release.Series} {
		var points plotter.XYs
		for _, point := range series {
			if !math.IsInf(float64(point.P99), 0) {
				points = append(points, plotter.XY{X: float64(point.Second), Y: float64(point.P99)})
			}
		}
		scatter, err := plotter.NewScatter(points)
		if err != nil {
			return err
		}
		scatter.Color, scatter.Shape, scatter.Radius = plotutil.DarkColors[2*i], draw.CircleGlyph{}, vg.Length(2.2-float64(i))
		p.Add(scatter)
		p.Legend.Add([]string{"mint", "release"}[i], scatter)
	}

	// Each fault is a bar in a row of its own, above the data.
	top, row := p.Y.Max, p.Y.Max/13
	for i, fault := range slices.Backward(report.Faults) {
		y, end := top+row*float64(len(report.Faults)-i), report.WallSeconds
		if fault.ForSeconds != nil {
			end = fault.AtSeconds + *fault.ForSeconds
		} else if fault.Do == "reorg" {
			end = fault.AtSeconds + 1
		}
		bar, err := plotter.NewLine(plotter.XYs{{X: fault.AtSeconds, Y: y}, {X: end, Y: y}})
		if err != nil {
			return err
		}
		bar.Color, bar.Width = grey, 4
		label, err := plotter.NewLabels(plotter.XYLabels{
			XYs: plotter.XYs{{X: end, Y: y}}, Labels: []string{fmt.Sprint(" ", fault.Do, " ", strings.Trim(fmt.Sprint(fault.Target), "[]"))},
		})
		if err != nil {
			return err
		}
		label.TextStyle[0].YAlign, label.TextStyle[0].Font.Size = draw.YCenter, 8
		p.Add(bar, label)
	}
	return nil
}

func load(p *plot.Plot, input []byte) error {
	rows, err := csv.NewReader(strings.NewReader(string(input))).ReadAll()
	if err != nil {
		return err
	}
	p.X.Label.Text, p.X.Min = "transfers a second, each way", 0
	var names []string
	series := map[string]plotter.XYs{}
	for _, row := range rows[1:] {
		rate, rateErr := strconv.ParseFloat(row[1], 64)
		p99, p99Err := strconv.ParseFloat(row[2], 64)
		if err := errors.Join(rateErr, p99Err); err != nil {
			return err
		}
		if series[row[0]] == nil {
			names = append(names, row[0])
		}
		series[row[0]] = append(series[row[0]], plotter.XY{X: rate, Y: p99})
	}
	var lines []any
	for _, name := range names {
		lines = append(lines, name, series[name])
	}
	return plotutil.AddLinePoints(p, lines...)
}
