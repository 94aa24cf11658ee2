// Package code is the erasure codes. This file holds their signatures until the implementation lands.
package code

import "errors"

type (
	Shape struct {
		Profile        string
		Sites, PerSite int
	}
	Code      struct{}
	Situation struct {
		Site     int
		Unusable Set
		Prices   Prices
		Have     []*Source
	}
	Window struct{ First, Count, Offset, Length int }
	Plan   struct {
		Sources []*Source
		Finish  *Program
		Cost    Cost
	}
	Cost   struct{ CrossSite, SameSite, Disk, Weighted float64 }
	Source struct {
		Site    int
		Helpers []*Helper
		Sum     *Program
	}
	Helper struct {
		Position Position
		Parts    []int
		Combine  *Program
	}
	Program struct{}
)

var ErrUndecodable = errors.New("too few fragments to decode")

const pending = "code: not implemented yet"

func New(Shape) (*Code, error)                                        { return nil, errors.New(pending) }
func Profiles() []string                                              { return []string{"rs", "msr", "mbr", "hybrid", "local"} }
func ParseSource([]byte) (*Source, error)                             { panic(pending) }
func ParseHelper([]byte) (*Helper, error)                             { panic(pending) }
func (c *Code) Shape() Shape                                          { panic(pending) }
func (c *Code) Width() int                                            { panic(pending) }
func (c *Code) Fragments() int                                        { panic(pending) }
func (c *Code) Parts() int                                            { panic(pending) }
func (c *Code) DataParts() int                                        { panic(pending) }
func (c *Code) Overhead() float64                                     { panic(pending) }
func (c *Code) Tolerance() int                                        { panic(pending) }
func (c *Code) Site(p Position) int                                   { panic(pending) }
func (c *Code) SiteSet(site int) Set                                  { panic(pending) }
func (c *Code) PartSize(dataLen int) int                              { panic(pending) }
func (c *Code) Encode(dst, data []byte)                               { panic(pending) }
func (c *Code) Share() int                                            { panic(pending) }
func (c *Code) Complete(site int, fragments []byte)                   { panic(pending) }
func (c *Code) Decodable(lost Set) bool                               { panic(pending) }
func (c *Code) Margin(lost Set) int                                   { panic(pending) }
func (c *Code) PlanRepair(want Set, s Situation) (*Plan, error)       { panic(pending) }
func (c *Code) Windows(partSize, offset, length int) []Window         { panic(pending) }
func (c *Code) PlanRead(first, count int, s Situation) (*Plan, error) { panic(pending) }
func (c *Code) Optimum(lost Set, p Prices) Cost                       { return Cost{Weighted: p.of(0, 0)} }
func (c *Code) ReedSolomon(lostInSite int) (whole, withSums float64)  { panic(pending) }
func (s *Source) Rows() int                                           { panic(pending) }
func (s *Source) Key() uint64                                         { panic(pending) }
func (s *Source) MarshalBinary() ([]byte, error)                      { panic(pending) }
func (h *Helper) Rows() int                                           { panic(pending) }
func (h *Helper) MarshalBinary() ([]byte, error)                      { panic(pending) }
func (p *Program) Inputs() int                                        { panic(pending) }
func (p *Program) Outputs() int                                       { panic(pending) }
func (p *Program) Run(out, in [][]byte)                               { panic(pending) }
