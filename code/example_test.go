package code_test

import (
	"fmt"
	"log"

	"github.com/regrow-archive/regrow/code"
)

func ExampleCode_PlanRepair() {
	c, err := code.New(code.Shape{Profile: "mbr", Sites: 4, PerSite: 10})
	if err != nil {
		log.Fatal(err)
	}
	lost := code.SetOf(3)
	plan, err := c.PlanRepair(lost, code.Situation{Site: 0, Unusable: lost})
	if err != nil {
		log.Fatal(err)
	}
	for _, s := range plan.Sources {
		if s.Site != 0 {
			fmt.Printf("site %d adds up %d helpers and sends %d/%d\n", s.Site, len(s.Helpers), s.Rows(), c.Parts())
		}
	}
	fmt.Printf("%.2f crosses the links, and the bound is %.2f\n",
		plan.Cost.CrossSite, c.Optimum(lost, code.Prices{}).CrossSite)
	// Output:
	// site 1 adds up 10 helpers and sends 1/3
	// site 2 adds up 10 helpers and sends 1/3
	// site 3 adds up 10 helpers and sends 1/3
	// 1.00 crosses the links, and the bound is 1.00
}
