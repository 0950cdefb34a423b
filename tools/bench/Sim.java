import java.util.*;
public class Sim {
  static class C { int type, node, client, waits; double t; boolean checked; } // 0 get,1 put,2 fenced
  record M(double t, int kind, C c) {} // 0 ping/check,1 pong,2 append,3 ack
  static Map<Character,Integer> v; static boolean is(char c){return v.containsKey(c);} static int get(char c,int d){return v.getOrDefault(c,d);}
  static double K=1.08, rate; static N[] ns; static List<Double>[] lat; static Random r;
  static class N { int id; double t, next, tick, gc, start, lastP, lastC, jEnd=-1, apply; long iters; int pc; double share;
    ArrayDeque<M>[] in=new ArrayDeque[3]; List<M>[] out=new List[3]; List<C>[] rep=new List[4];
    ArrayDeque<C> rq=new ArrayDeque<>(), wq=new ArrayDeque<>(); List<C> open=new ArrayList<>(), syncing=new ArrayList<>();
    N(int i){id=i;for(int k=0;k<3;k++){in[k]=new ArrayDeque<>();out[k]=new ArrayList<>();}for(int k=0;k<4;k++)rep[k]=new ArrayList<>(); share=new double[]{1.08,1.03,.89}[i]; gc=3e5+r.nextDouble()*3e6;}
    void w(double x){t+=x*K;}
    void bc(int k,C c){for(int p=0;p<3;p++)if(p!=id)out[p].add(new M(0,k,c));}
    void append(C c){c.checked=true;w(5.3);c.waits=3;bc(2,c);open.add(c);}
    void done(C c){ if(--c.waits>0)return; if(c.type==2&&!c.checked){append(c);return;} w(c.type==0?.8:3.2); rep[c.client].add(c);}
    void poll(boolean clients){ w(3); double now=t; int seen=0;
      if(now>gc){t+=5500; gc+= (gcN++%2==0)?1e5:7e6*240000/rate/ (is('g')?1.5:1);}
      for(int p=0;p<3;p++){ if(noPeers||in[p].isEmpty()||in[p].peek().t>now)continue; w(10);
        while(!in[p].isEmpty()&&in[p].peek().t<=now){M m=in[p].poll(); switch(m.kind){case 0->out[p].add(new M(0,1,m.c)); case 1->done(m.c); case 2->{w(1.95);open.add(m.c);apply+=.95;} default->{w(.35);done(m.c);} }}}
      while(clients&&next<now-40){C c=new C();c.t=next;c.node=id;c.client=r.nextInt(4);double x=r.nextDouble();c.type=x<.71?0:x<.98?1:2;(c.type==0?rq:wq).add(c);w(1.45);seen|=1<<c.client; next+=-Math.log(r.nextDouble())*3e6/rate/share;}
      w(5*Integer.bitCount(seen)); }
    int gcN; boolean noPeers;
    void sync(){ if(jEnd>=0&&jEnd<=t){w(4);for(C c:syncing){w(.45); if(c.node==id)done(c); else out[c.node].add(new M(0,3,c));} syncing.clear(); jEnd=-1;} }
    void wake(){ if(jEnd<0&&!open.isEmpty()){w(12);syncing.addAll(open);open.clear();jEnd=t+60+330*Math.exp(r.nextGaussian()*.6);} }
    void eval(){ double end=t+get('s',1000); boolean wr=is('w');
      while(t<end&&(!rq.isEmpty()||!wq.isEmpty())){ if(wr) for(int i=0;i<get('w',15)&&!wq.isEmpty();i++){C c=wq.poll(); if(c.type==2){w(3);c.waits=2;bc(0,c);}else append(c);}
        else for(int i=0;i<get('r',28)&&!rq.isEmpty();i++){C c=rq.poll();w(1.7);c.waits=2;bc(0,c);} wr=!wr; } }
    void bg(){ if(t>tick){tick=t+20000;w(280);} w(apply);apply=0; }
    void fp(){ for(int p=0;p<3;p++) if(!out[p].isEmpty()){ w(19); for(M m:out[p]) if(m.kind==2)w(.25); for(M m:out[p]) ns[p].in[id].add(new M(t,m.kind,m.c)); out[p].clear(); } }
    void fc(){ for(List<C> l:rep) if(!l.isEmpty()){ w(19+.25*l.size()); for(C c:l) if(c.t>2e5)lat[c.type].add(t+80-c.t); l.clear(); } }
    void step(String prog){ if(pc==0){start=t;iters++;}
      switch(prog.charAt(pc)){case 'P'->poll(true);case 'p'->poll(false);case 'c'->{noPeers=true;poll(true);noPeers=false;}case 'S'->sync();case 'W'->wake();case 'E'->eval();case 'B'->bg();case 'F'->fp();case 'C'->fc();}
      if(++pc==prog.length()){pc=0;t=Math.max(t,start+get('m',250));} }
  }
  public static void main(String[] a){ rate=6*Double.parseDouble(a[0]);
    for(int i=1;i<a.length;i++){ String[] f=a[i].split(","); v=new HashMap<>(); for(int k=1;k<f.length;k++)v.put(f[k].charAt(0),Integer.parseInt("0"+f[k].substring(1)));
      r=new Random(1); ns=new N[]{new N(0),new N(1),new N(2)}; lat=new List[]{new ArrayList<>(),new ArrayList<>(),new ArrayList<>()};
      while(true){N n=ns[0];for(N o:ns)if(o.t<n.t)n=o; if(n.t>14e6)break; n.step(f[0]);}
      System.out.printf("%-24s T %4.0f",a[i],14e6/ns[0].iters); for(var l:lat){double[] d=l.stream().mapToDouble(x->x).sorted().toArray(); System.out.printf(" | %.2f %.2f %.2f",d[d.length/2]/1e3,d[d.length*9/10]/1e3,d[d.length*99/100]/1e3);} System.out.println(); } }
}
